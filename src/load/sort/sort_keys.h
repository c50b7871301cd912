#pragma once

#include <duckdb.hpp>
#include <duckdb/storage/arena_allocator.hpp>

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

namespace varve::load {

// For each of a sequence of rows, bytes that compare as its key columns do: ascending, with NULL last.
class SortKeys {
 public:
  // Keys are cut here, so that an index of them stays small. The statistics that prune files are cut far shorter.
  static constexpr size_t kLongestKey = 1024;

  void Clear();
  // `columns` has the key columns alone.
  void Append(duckdb::DataChunk& columns);

  size_t size() const { return keys_.size(); }
  std::string_view operator[](size_t row) const { return {keys_[row].GetData(), keys_[row].GetSize()}; }

  // Puts row numbers in the order of their keys. Equal ones keep their order.
  void Sort(std::span<uint32_t> rows);

 private:
  struct Entry {
    uint64_t word;  // Eight bytes of the key.
    uint32_t row;
  } __attribute__((packed));

  uint64_t WordAt(uint32_t row, size_t offset) const;
  // Returns the bits in which the words differ.
  uint64_t LoadWords(std::span<Entry> entries, size_t offset) const;
  void SortByWord(std::span<Entry> entries, uint64_t varying);

  std::vector<duckdb::string_t> keys_;
  duckdb::ArenaAllocator heap_{duckdb::Allocator::DefaultAllocator()};
  std::vector<Entry> entries_;
  std::vector<Entry> spare_;
};

}  // namespace varve::load
