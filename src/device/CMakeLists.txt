rangewell_library(device rangewell_client ${CMAKE_DL_LIBS})
