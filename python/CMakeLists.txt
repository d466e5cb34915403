find_package(Python 3.10 REQUIRED COMPONENTS Interpreter Development.Module ${RANGEWELL_PYTHON_COMPONENTS})
execute_process(COMMAND ${Python_EXECUTABLE} -m nanobind --cmake_dir OUTPUT_VARIABLE nanobind_ROOT
                OUTPUT_STRIP_TRAILING_WHITESPACE ERROR_QUIET)
find_package(nanobind CONFIG REQUIRED)
find_package(nlohmann_json REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS native/*.cc)
nanobind_add_module(rangewell_python STABLE_ABI NOMINSIZE NB_SUPPRESS_WARNINGS ${sources})
target_link_libraries(rangewell_python PRIVATE rangewell_device nlohmann_json::nlohmann_json)
# The module lives in other people's processes, which may hold other builds of the same libraries.
target_link_options(rangewell_python PRIVATE LINKER:--exclude-libs,ALL)
# native/interpreter.cc says why.
target_link_options(rangewell_python PRIVATE LINKER:--wrap=__gxx_personality_v0)
install(TARGETS rangewell_python LIBRARY DESTINATION rangewell COMPONENT wheel EXCLUDE_FROM_ALL)

# BUILD/python is importable as it is: the module, beside links to the package's sources.
set(package ${CMAKE_CURRENT_BINARY_DIR}/rangewell)
set_target_properties(rangewell_python PROPERTIES OUTPUT_NAME _native LIBRARY_OUTPUT_DIRECTORY ${package})
file(MAKE_DIRECTORY ${package})
file(GLOB entries CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/rangewell rangewell/*)
list(REMOVE_ITEM entries __pycache__)
foreach(entry IN LISTS entries)
  file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR}/rangewell/${entry} ${package}/${entry} SYMBOLIC)
endforeach()
