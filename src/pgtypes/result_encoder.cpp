#include "pgtypes/result_encoder.h"

#include <algorithm>

#include "base/thread_pool.h"
#include "pgtypes/row_encoder.h"

namespace varve::pgtypes {
namespace {

// A shorter result is not worth waking threads for.
constexpr size_t kLongResultBytes = 256 << 10;
constexpr size_t kBytesAhead = 8 << 20;
constexpr size_t kMostChunksAhead = 32;
// Reading more between two pieces would hold back rows that are ready.
constexpr size_t kChunksAtOnce = 3;
// No result reaches such a limit.
constexpr size_t kNoLimit = size_t{1} << 62;

ThreadPool& Encoders() {
  static auto* const pool = new ThreadPool(UsableCpus());  // Outlives every connection's thread.
  return *pool;
}

}  // namespace

ResultEncoder::~ResultEncoder() {
  for (const std::future<Piece>& piece : ahead_) piece.wait();
}

size_t ResultEncoder::Encode(size_t limit, std::span<const Format> formats, std::string& out) {
  const size_t start = out.size();
  size_t rows = 0;
  if (!current_.chunk || current_.rows_done == current_.chunk->size()) {
    if (limit >= kNoLimit && bytes_sent_ >= kLongResultBytes) ReadAhead(formats);
    chunk_bytes_ = 0;
    if (ahead_.empty()) {
      current_ = {source_()};
      if (!current_.chunk) return 0;
    } else {
      std::future<Piece> next = std::move(ahead_.front());
      ahead_.pop_front();
      current_ = next.get();
      std::string bytes = std::move(current_.bytes);
      out.empty() ? out.swap(bytes) : void(out += bytes);
      rows = current_.rows_done;
    }
  }
  if (rows == 0) rows = EncodeSome(current_, limit, formats, out);
  chunk_bytes_ += out.size() - start;
  bytes_sent_ += out.size() - start;
  return rows;
}

size_t ResultEncoder::EncodeSome(Piece& piece, size_t limit, std::span<const Format> formats, std::string& out) const {
  std::string data_rows;
  const size_t rows = EncodeRows(context_, *piece.chunk, piece.rows_done, limit, formats, rewriter_ ? data_rows : out);
  if (rewriter_) rewriter_(data_rows, out);
  piece.rows_done += rows;
  return rows;
}

void ResultEncoder::ReadAhead(std::span<const Format> formats) {
  const size_t wanted = std::min(kMostChunksAhead, kBytesAhead / std::max<size_t>(chunk_bytes_, 1));
  for (size_t read = 0; read < kChunksAtOnce && ahead_.size() < wanted; ++read) {
    Piece piece{source_()};
    if (!piece.chunk) return;
    std::packaged_task<Piece()> task([this, piece = std::move(piece), expected = chunk_bytes_,
                                      formats = std::vector(formats.begin(), formats.end())] mutable {
      piece.bytes.reserve(expected + expected / 4);
      while (piece.rows_done < piece.chunk->size() && piece.bytes.size() < expected + kEncodeBytes) {
        EncodeSome(piece, kNoLimit, formats, piece.bytes);
      }
      return std::move(piece);
    });
    std::future<Piece> encoded = task.get_future();
    Encoders().Submit(std::move(task));
    ahead_.push_back(std::move(encoded));
  }
}

}  // namespace varve::pgtypes
