# find_package(Holdfast) defines:
#   Holdfast::holdfast  holdfast.h and holdfast.hpp
#   Holdfast::plain     holdfast/plain.hpp as well, with GCC or Clang on x86-64

if(TARGET Holdfast::holdfast)
  return()
endif()
# /lib may be a link into /usr.
get_filename_component(_holdfast_prefix "${CMAKE_CURRENT_LIST_DIR}" REALPATH)
get_filename_component(_holdfast_prefix "${_holdfast_prefix}/../../.." ABSOLUTE)

add_library(Holdfast::holdfast SHARED IMPORTED)
set_target_properties(Holdfast::holdfast PROPERTIES
  IMPORTED_LOCATION "${_holdfast_prefix}/lib/libholdfast.so"
  IMPORTED_SONAME libholdfast.so
  INTERFACE_LINK_LIBRARIES "${CMAKE_DL_LIBS}"
  INTERFACE_INCLUDE_DIRECTORIES "${_holdfast_prefix}/include")
if(CMAKE_CXX_COMPILER_LOADED)
  set_property(TARGET Holdfast::holdfast PROPERTY INTERFACE_COMPILE_FEATURES cxx_std_17)
endif()

if((CMAKE_CXX_COMPILER_ID STREQUAL "GNU" AND EXISTS "${_holdfast_prefix}/lib/holdfast/holdfast_plain_gcc.so") OR
   (CMAKE_CXX_COMPILER_ID STREQUAL "Clang" AND EXISTS "${_holdfast_prefix}/lib/holdfast/holdfast_plain_clang.so"))
  set(_holdfast_pass "-fplugin=${_holdfast_prefix}/lib/holdfast/holdfast_plain.so")
  add_library(Holdfast::plain STATIC IMPORTED)
  set_target_properties(Holdfast::plain PROPERTIES
    IMPORTED_LOCATION "${_holdfast_prefix}/lib/libholdfast_plain.a"
    INTERFACE_COMPILE_OPTIONS "$<$<COMPILE_LANG_AND_ID:CXX,GNU,Clang>:${_holdfast_pass}>;$<$<COMPILE_LANG_AND_ID:C,GNU,Clang>:${_holdfast_pass}>"
    # With link-time optimisation, GCC's pass runs when the program is linked.
    # Processes share an executor only if they have a build id.
    INTERFACE_LINK_OPTIONS "${_holdfast_pass};LINKER:--build-id"
    INTERFACE_LINK_LIBRARIES "Holdfast::holdfast;-pthread")
  unset(_holdfast_pass)
endif()
unset(_holdfast_prefix)
