#pragma once

#include <duckdb.hpp>

#include <deque>
#include <functional>
#include <future>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "pgtypes/rewritable_rows.h"

namespace varve::pgtypes {

// Does the work of Rows::Encode. A long result that is asked for whole is read some megabytes ahead, and encoded on
// several threads.
class ResultEncoder {
 public:
  // Gives the next rows, or null from the end on. They stay valid when it is called again.
  using ChunkSource = std::move_only_function<duckdb::unique_ptr<duckdb::DataChunk>()>;

  // See EncodeRows for `copied_elements`.
  ResultEncoder(duckdb::ClientContext& context, ChunkSource& source, std::vector<TypeOid> copied_elements = {})
      : context_(context), source_(source), copied_elements_(std::move(copied_elements)) {}
  ~ResultEncoder();

  size_t Encode(size_t limit, std::span<const Format> formats, std::string& out);
  void RewriteWith(Rewriter rewriter) { rewriter_ = std::move(rewriter); }

 private:
  struct Piece {
    duckdb::unique_ptr<duckdb::DataChunk> chunk;
    size_t rows_done = 0;
    std::string bytes;  // Of those rows, if another thread has encoded them.
  };

  size_t EncodeSome(Piece& piece, size_t limit, std::span<const Format> formats, std::string& out) const;
  void ReadAhead(std::span<const Format> formats);

  duckdb::ClientContext& context_;
  ChunkSource& source_;
  const std::vector<TypeOid> copied_elements_;
  Rewriter rewriter_;
  Piece current_;
  size_t chunk_bytes_ = 0;  // Of the current piece, so far.
  size_t bytes_sent_ = 0;
  std::deque<std::future<Piece>> ahead_;
};

}  // namespace varve::pgtypes
