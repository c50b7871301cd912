cmake_minimum_required(VERSION 3.28)
project(varve VERSION 0.1.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_SCAN_FOR_MODULES OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_CXX_COMPILER_LAUNCHER ccache)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)

# NDEBUG must match libduckdb's release build: its headers change with it. VARVE_CHECK stays on.
add_compile_definitions(NDEBUG VARVE_VERSION="${PROJECT_VERSION}")
add_compile_options(-O2 -g1 -fpch-preprocess -Wall -Wextra -Werror -Wno-missing-field-initializers)
add_link_options(-fuse-ld=mold -Wl,--as-needed)
if(VARVE_SANITIZE)
  add_compile_options(-fsanitize=${VARVE_SANITIZE} -fno-omit-frame-pointer -Wno-error)
  add_link_options(-fsanitize=${VARVE_SANITIZE})
endif()

include(cmake/dependencies.cmake)
enable_testing()
add_subdirectory(src)
add_subdirectory(tests)
add_subdirectory(bench/micro)
