# bench/micro/LAYER.cpp becomes bin/LAYER_bench, built only on request.
foreach(layer ${VARVE_LAYERS})
  if(EXISTS ${CMAKE_CURRENT_SOURCE_DIR}/${layer}.cpp)
    add_executable(${layer}_bench EXCLUDE_FROM_ALL ${layer}.cpp)
    target_link_libraries(${layer}_bench PRIVATE varve_${layer})
  endif()
endforeach()
