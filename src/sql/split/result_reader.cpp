#include "sql/split/result_reader.h"

namespace varve::sql {
namespace {

// Enough to repay a thread, and few enough to keep a wide result's memory small.
constexpr size_t kVectorsAtOnce = 128;

}  // namespace

duckdb::unique_ptr<duckdb::DataChunk> ResultReader::Next() {
  if (context_.interrupted) throw duckdb::InterruptException();
  while (decoded_.empty()) {
    if (!stage_) return nullptr;
    if (ahead_.valid()) {
      decoded_ = ahead_.get();
    } else if (std::optional<std::string> batch = stage_->NextBatch()) {
      batch_ = std::move(*batch);
      reader_ = BatchReader(batch_);
      decoded_ = DecodeSome();
    } else {
      std::exchange(stage_, nullptr)->Close();
    }
    if (!reader_.ended()) ahead_ = std::async(&ResultReader::DecodeSome, this);
  }
  auto chunk = std::move(decoded_.front());
  decoded_.pop_front();
  return chunk;
}

ResultReader::Chunks ResultReader::DecodeSome() {
  const Types& types = stage_->plan().types;
  Chunks chunks;
  while (!reader_.ended() && chunks.size() * types.size() < kVectorsAtOnce) {
    duckdb::DataChunk& chunk = *chunks.emplace_back(duckdb::make_uniq<duckdb::DataChunk>());
    chunk.Initialize(duckdb::Allocator::DefaultAllocator(), types);
    reader_.Next(chunk);
  }
  return chunks;
}

}  // namespace varve::sql
