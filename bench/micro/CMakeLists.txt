# bench/micro/LAYER.cpp becomes bin/LAYER_bench, and LAYER_TOPIC.cpp bin/LAYER_TOPIC_bench. Built only on request.
foreach(layer ${VARVE_LAYERS})
  file(GLOB sources CONFIGURE_DEPENDS ${layer}.cpp ${layer}_*.cpp)
  foreach(source ${sources})
    cmake_path(GET source STEM name)
    add_executable(${name}_bench EXCLUDE_FROM_ALL ${source})
    target_link_libraries(${name}_bench PRIVATE varve_${layer})
  endforeach()
endforeach()
