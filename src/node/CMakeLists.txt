rangewell_library(node rangewell_storage rangewell_transfer)
rangewell_proto(node node/restart/kept)
