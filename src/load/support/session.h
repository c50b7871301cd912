#pragma once

#include <duckdb.hpp>

#include <functional>
#include <stop_token>
#include <string>

#include "base/cancel.h"

namespace varve::load {

using ChunkSource = std::move_only_function<duckdb::unique_ptr<duckdb::DataChunk>()>;
using ChunkConsumer = std::function<void(duckdb::unique_ptr<duckdb::DataChunk>)>;

// One load's connection to DuckDB, which canceling the load interrupts. For one thread.
class LoadSession {
 public:
  // A query's threads wait once they are `read_ahead_bytes` ahead of the rows that are being consumed.
  LoadSession(duckdb::DuckDB& database, uint64_t read_ahead_bytes, const Cancellation& cancel);
  ~LoadSession();

  duckdb::ClientContext& context() const { return *connection_.context; }
  const Cancellation& cancel() const { return cancel_; }

  // Gives the query's rows, in order and as flat vectors, to `consume`. Throws varve::Error.
  void Stream(const std::string& query, const ChunkConsumer& consume);
  // The same for a caller that asks for each chunk. The last is null. It must be gone before the next query.
  ChunkSource Fetch(const std::string& query);
  // Shows them in no order, on the threads that make them, and so without a copy. `visit` is thread-safe.
  void Visit(const std::string& query, const std::function<void(duckdb::DataChunk&)>& visit);

  // Calls work(item, thread, session) for each item below `items`, on up to `threads` threads with a session each.
  void InParallel(size_t items, size_t threads, const std::function<void(size_t, size_t, LoadSession&)>& work);
  // For times that name none.
  void SetTimeZone(const std::string& name);

 private:
  void Check(duckdb::BaseQueryResult& result) const;
  duckdb::unique_ptr<duckdb::QueryResult> Start(const std::string& query, bool streaming);

  duckdb::DuckDB& database_;
  const uint64_t read_ahead_bytes_;
  std::string time_zone_;
  duckdb::Connection connection_;
  const Cancellation& cancel_;
  std::stop_callback<std::function<void()>> interrupt_;
};

// `text` as an SQL string literal.
std::string Literal(const std::string& text);

}  // namespace varve::load
