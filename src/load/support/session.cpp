#include "load/support/session.h"

#include <duckdb/execution/operator/helper/physical_materialized_collector.hpp>
#include <duckdb/main/client_config.hpp>
#include <duckdb/main/prepared_statement_data.hpp>
#include <duckdb/parser/keyword_helper.hpp>

#include "base/in_parallel.h"
#include "embedded/instance.h"

namespace varve::load {
namespace {

using ChunkVisitor = std::function<void(duckdb::DataChunk&)>;

// Leaves the result empty.
class VisitingCollector : public duckdb::PhysicalMaterializedCollector {
 public:
  VisitingCollector(duckdb::PhysicalPlan& physical_plan, duckdb::PreparedStatementData& data, ChunkVisitor visit)
      : PhysicalMaterializedCollector(physical_plan, data, /*parallel=*/true), visit_(std::move(visit)) {}

  duckdb::SinkResultType Sink(duckdb::ExecutionContext&, duckdb::DataChunk& chunk,
                              duckdb::OperatorSinkInput&) const override {
    embedded::FromDuckDb([&] { visit_(chunk); });
    return duckdb::SinkResultType::NEED_MORE_INPUT;
  }

 private:
  const ChunkVisitor visit_;
};

}  // namespace

LoadSession::LoadSession(duckdb::DuckDB& database, uint64_t read_ahead_bytes, const Cancellation& cancel)
    : database_(database),
      read_ahead_bytes_(read_ahead_bytes),
      connection_(database),
      cancel_(cancel),
      interrupt_(cancel.token(), [this] { connection_.Interrupt(); }) {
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

void LoadSession::Check(duckdb::BaseQueryResult& result) const {
  cancel_.ThrowIfCanceled();
  if (result.HasError()) throw embedded::ToError(result.GetErrorObject());
}

duckdb::unique_ptr<duckdb::QueryResult> LoadSession::Start(const std::string& query, bool streaming) {
  // Starting a query clears an earlier interrupt, so look for a cancel between starting and running it.
  const auto pending = connection_.PendingQuery(query, streaming);
  if (pending->HasError()) Check(*pending);
  if (cancel_.token().stop_requested()) connection_.Interrupt();  // Execute then waits for the threads to stop.
  auto result = pending->Execute();
  Check(*result);
  return result;
}

void LoadSession::Stream(const std::string& query, const ChunkConsumer& consume) {
  ChunkSource next = Fetch(query);
  while (auto chunk = next()) consume(std::move(chunk));
}

ChunkSource LoadSession::Fetch(const std::string& query) {
  duckdb::ClientConfig::GetConfig(context()).get_result_collector = nullptr;
  return [this, result = Start(query, true)]() -> duckdb::unique_ptr<duckdb::DataChunk> {
    auto chunk = result->Fetch();
    Check(*result);  // A query that has failed may still give a chunk.
    return chunk && chunk->size() > 0 ? std::move(chunk) : nullptr;
  };
}

void LoadSession::Visit(const std::string& query, const ChunkVisitor& visit) {
  duckdb::ClientConfig::GetConfig(context()).get_result_collector =
      [visit](duckdb::ClientContext&, duckdb::PreparedStatementData& data) -> duckdb::PhysicalOperator& {
    return data.physical_plan->Make<VisitingCollector>(data, visit);
  };
  Start(query, false);
}

void LoadSession::InParallel(size_t items, size_t threads,
                             const std::function<void(size_t, size_t, LoadSession&)>& work) {
  std::vector<std::optional<LoadSession>> others(threads);
  varve::InParallel(items, threads, [&](size_t item, size_t thread) {
    cancel_.ThrowIfCanceled();
    if (thread == 0) return work(item, thread, *this);
    if (!others[thread])
      others[thread].emplace(database_, read_ahead_bytes_ / threads, cancel_).SetTimeZone(time_zone_);
    work(item, thread, *others[thread]);
  });
}

void LoadSession::SetTimeZone(const std::string& name) {
  if (std::exchange(time_zone_, name) != name) Stream("SET SESSION TimeZone = " + Literal(name), [](auto) {});
}

std::string Literal(const std::string& text) { return duckdb::KeywordHelper::WriteQuoted(text, '\''); }

}  // namespace varve::load
