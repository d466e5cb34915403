set(generated ${PROJECT_BINARY_DIR}/generated)
add_custom_command(
  OUTPUT ${generated}/node/restart/kept.pb.cc ${generated}/node/restart/kept.pb.h
  COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --cpp_out ${generated} node/restart/kept.proto
  DEPENDS restart/kept.proto ../wire/messages.proto)

rangewell_library(node rangewell_storage rangewell_transfer)
target_sources(rangewell_node PRIVATE ${generated}/node/restart/kept.pb.cc)
