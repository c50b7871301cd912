#pragma once

#include <duckdb.hpp>
#include <duckdb/storage/arena_allocator.hpp>

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

namespace varve::load {

// The values of one column, in memory that is kept from one use to the next. Its owner counts the rows.
class ColumnBuffer {
 public:
  // Long strings go into `heap`, which the owner resets.
  static std::unique_ptr<ColumnBuffer> For(const duckdb::LogicalType& type, duckdb::ArenaAllocator& heap);
  virtual ~ColumnBuffer() = default;

  // Puts `count` values after the first `at`, and returns the memory that they take.
  virtual uint64_t Append(duckdb::Vector& values, size_t count, size_t at) = 0;
  // `out` is new.
  virtual void Read(size_t begin, size_t count, duckdb::Vector& out) = 0;
  // Of `count` rows, leaves only these, in this order. `spare` is room to work in.
  virtual void Keep(size_t count, std::span<const uint32_t> rows, std::vector<char>& spare) = 0;

  virtual void Pack(size_t begin, size_t count, std::string& out) = 0;
  // As Append. The values may point into the bytes, which must be followed by kPackingSlack.
  virtual void Unpack(const char*& in, size_t count, size_t at) = 0;
};

}  // namespace varve::load
