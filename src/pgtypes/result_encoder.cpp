#include "pgtypes/result_encoder.h"

#include <algorithm>

#include <absl/cleanup/cleanup.h>
#include "base/thread_pool.h"
#include "pgtypes/row_encoder.h"

namespace varve::pgtypes {
namespace {

// A shorter result is not worth waking threads for.
constexpr size_t kLongResultBytes = 256 << 10;
constexpr size_t kBytesAhead = 8 << 20;
constexpr size_t kMostChunksAhead = 64;
// Waking a thread costs as much as encoding some tens of kilobytes.
constexpr size_t kTaskBytes = 256 << 10;
constexpr size_t kMostChunksInTask = 4;
// Reading more between two pieces would hold back rows that are ready.
constexpr size_t kTasksAtOnce = 2;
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
  const size_t rows =
      EncodeRows(context_, *piece.chunk, piece.rows_done, limit, formats, rewriter_, out, copied_elements_);
  piece.rows_done += rows;
  return rows;
}

void ResultEncoder::ReadAhead(std::span<const Format> formats) {
  ThreadPool& encoders = Encoders();
  const size_t chunk_bytes = std::max<size_t>(chunk_bytes_, 1);
  const size_t wanted = std::min(kMostChunksAhead, kBytesAhead / chunk_bytes);
  const size_t in_task = std::clamp<size_t>(kTaskBytes / chunk_bytes, 1, kMostChunksInTask);
  for (size_t tasks = 0; tasks < kTasksAtOnce && ahead_.size() + in_task <= wanted; ++tasks) {
    std::vector<std::packaged_task<Piece()>> parts;
    // The last rows go too, and so do those before an error, since their futures are awaited.
    const absl::Cleanup submit = [&] {
      if (parts.empty()) return;
      encoders.Submit([parts = std::move(parts)] mutable {
        for (auto& part : parts) part();
      });
    };
    while (parts.size() < in_task) {
      Piece piece{source_()};
      if (!piece.chunk) return;
      parts.emplace_back([this, piece = std::move(piece), expected = chunk_bytes_,
                          formats = std::vector(formats.begin(), formats.end())] mutable {
        piece.bytes.reserve(expected + expected / 4);
        while (piece.rows_done < piece.chunk->size() && piece.bytes.size() < expected + kEncodeBytes) {
          EncodeSome(piece, kNoLimit, formats, piece.bytes);
        }
        return std::move(piece);
      });
      ahead_.push_back(parts.back().get_future());
    }
  }
}

}  // namespace varve::pgtypes
