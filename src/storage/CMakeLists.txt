find_library(URING_LIBRARY uring REQUIRED)

set(generated ${PROJECT_BINARY_DIR}/generated)
add_custom_command(
  OUTPUT ${generated}/storage/disk/disk.pb.cc ${generated}/storage/disk/disk.pb.h
  COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --cpp_out ${generated} storage/disk/disk.proto
  DEPENDS disk/disk.proto)

rangewell_library(storage rangewell_access rangewell_io)
target_sources(rangewell_storage PRIVATE ${generated}/storage/disk/disk.pb.cc)
target_include_directories(rangewell_storage SYSTEM PRIVATE ${generated})
target_link_libraries(rangewell_storage PRIVATE protobuf::libprotobuf-lite ${URING_LIBRARY})
