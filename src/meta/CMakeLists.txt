rangewell_library(meta rangewell_wire rangewell_ledger)
rangewell_proto(meta meta/log/stored)
