#pragma once

#include <duckdb/common/types/data_chunk.hpp>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "exec/shuffle/run_folder.h"
#include "exec/shuffle/store.h"

// Turns rows into a shuffle's segments, and slices of those back into rows.
namespace varve::exec {

// Makes one run's output.
class ShuffleWriter {
 public:
  // The last of `types` is the route's.
  ShuffleWriter(ShuffleStore& store, const pb::ShuffleTask& task, const duckdb::vector<duckdb::LogicalType>& types,
                const sql::pb::Folding* folding = nullptr);

  void Append(duckdb::DataChunk& rows);
  // Publishes the rows so far, and starts the next output.
  pb::KeptOutput Finish();
  // Frees the segments of a run that has failed. Nothing may follow.
  void Discard() { segments_.clear(); }

 private:
  void Flush();

  ShuffleStore& store_;
  const uint64_t query_;
  const uint32_t buckets_;
  size_t row_bytes_ = 0;
  std::optional<RunFolder> folder_;

  duckdb::DataChunk pending_;
  std::vector<uint16_t> pending_buckets_;
  size_t pending_bytes_ = 0;

  ShuffleStore::Output segments_;
  uint64_t rows_ = 0;
  std::vector<uint64_t> bucket_bytes_;
};

class SliceDecoder {
 public:
  // A reply of ShuffleStore::Read. The last one must be used up.
  void Start(std::string reply);
  // Fills up `out`, which has the columns that were asked for and is flat. False if the reply ended first.
  bool Fill(duckdb::DataChunk& out);

 private:
  struct Stream {
    uint64_t base = 0;
    uint32_t width = 0;
    uint32_t values = 0;
    std::string_view rest;

    const char* Take(size_t count);
    template <typename Value>
    void Read(Value* out, size_t count, size_t stride = 1);
  };

  void StartSlice();
  Stream& NextStream();
  void Decode(duckdb::Vector& out, size_t at, size_t count);
  void DecodeNulls(duckdb::Vector& out, size_t at, size_t count);
  void DecodeWords(duckdb::Vector& out, size_t at, size_t count, size_t words);
  void DecodeStrings(duckdb::Vector& out, size_t at, size_t count);
  void DecodeLists(duckdb::Vector& out, size_t at, size_t count);

  duckdb::buffer_ptr<duckdb::VectorBuffer> reply_;  // Strings point into it.
  std::string_view rest_;
  size_t rows_left_ = 0;  // In the current slice.
  std::vector<Stream> streams_;
  size_t next_stream_ = 0;
  std::vector<uint32_t> numbers_;
};

}  // namespace varve::exec
