#pragma once

#include <duckdb/common/types/string_type.hpp>

#include <span>
#include <string>

// Texts as their packed lengths, and then their bytes. For scratch files.
namespace varve::load {

// `strings` is not empty.
void PackStrings(std::span<const duckdb::string_t> strings, std::string& out);
// Long strings point into the packed bytes. Those must be followed by a string_t's size of any others.
void UnpackStrings(const char*& in, std::span<duckdb::string_t> strings);

}  // namespace varve::load
