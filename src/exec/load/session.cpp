#include "exec/load/session.h"

#include <duckdb/main/client_config.hpp>
#include <duckdb/parser/keyword_helper.hpp>

#include "sql/kernel.h"

namespace varve::exec {

LoadSession::LoadSession(duckdb::DuckDB& database, uint64_t read_ahead_bytes, const Cancellation& cancel)
    : connection_(database), cancel_(cancel), interrupt_(cancel.token(), [this] { connection_.Interrupt(); }) {
  duckdb::ClientConfig& config = duckdb::ClientConfig::GetConfig(context());
  // There is nothing to optimise, and the optimiser would trust the statistics in users' files.
  config.enable_optimizer = false;
  config.streaming_buffer_size = read_ahead_bytes;
}

// While an exception unwinds, DuckDB frees a query without waiting for the threads that still work on it.
LoadSession::~LoadSession() {
  connection_.Interrupt();
  context().Destroy();
}

void LoadSession::Stream(const std::string& query, const ChunkConsumer& consume) {
  const auto check = [&](duckdb::BaseQueryResult& result) {
    cancel_.ThrowIfCanceled();
    if (result.HasError()) throw sql::ToError(result.GetErrorObject());
  };
  // Starting a query clears an earlier interrupt, so look for a cancel between starting and running it.
  const auto pending = connection_.PendingQuery(query, true);
  check(*pending);
  const auto result = pending->Execute();
  check(*result);
  while (auto chunk = result->Fetch()) {
    check(*result);  // A query that has failed may still give a chunk.
    if (chunk->size() == 0) break;
    consume(std::move(chunk));
  }
  check(*result);
}

std::string Literal(const std::string& text) { return duckdb::KeywordHelper::WriteQuoted(text, '\''); }

}  // namespace varve::exec
