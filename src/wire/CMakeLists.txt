set(generated ${PROJECT_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${generated})
add_custom_command(
  OUTPUT ${generated}/wire/messages.pb.cc ${generated}/wire/messages.pb.h ${generated}/wire/messages.desc
  COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --cpp_out ${generated}
          --descriptor_set_out ${generated}/wire/messages.desc wire/messages.proto
  DEPENDS messages.proto)

rangewell_library(wire rangewell_access protobuf::libprotobuf-lite)
target_sources(rangewell_wire PRIVATE ${generated}/wire/messages.pb.cc)
target_include_directories(rangewell_wire SYSTEM PUBLIC $<BUILD_INTERFACE:${generated}>)
target_include_directories(rangewell_wire SYSTEM PRIVATE ${Boost_INCLUDE_DIRS})
target_link_libraries(rangewell_wire PRIVATE absl::strings)

# Protobuf's lite library knows no names, so those of a message's bodies are taken from its definition.
file(READ messages.proto definitions)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS messages.proto)
string(REGEX REPLACE "//[^\n]*" "" definitions "${definitions}")
string(REGEX MATCH "oneof body {[^}]*}" bodies "${definitions}")
string(REGEX MATCHALL "[a-z_0-9]+ = [0-9]+" kinds "${bodies}")
list(TRANSFORM kinds REPLACE "(.+) = (.+)" "Kind{\"\\1\", \\2},\n")
list(JOIN kinds "" kinds)
file(CONFIGURE OUTPUT ${generated}/wire/message_kinds.inc CONTENT "@kinds@" @ONLY)
