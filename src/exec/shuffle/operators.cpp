#include "exec/shuffle/operators.h"

#include <duckdb/execution/physical_plan_generator.hpp>

#include "embedded/instance.h"
#include "sql/wire/operators.h"

namespace varve::exec {
namespace {

using duckdb::PhysicalOperator;
using duckdb::PhysicalOperatorType;

pb::Partition PartitionOf(const ShuffleReading& reading, const sql::pb::ShuffleRead& read) {
  if (!read.whole()) return reading.partition;
  pb::Partition all;
  all.set_end_bucket(reading.session->task().buckets());
  return all;
}

class ShuffleReader : public duckdb::GlobalSourceState {
 public:
  ShuffleReader(const ShuffleReading& reading, const sql::pb::ShuffleRead& read)
      : fetcher_(*reading.session, read.input(), PartitionOf(reading, read),
                 {read.columns().begin(), read.columns().end()}, *reading.cancel) {}

  // False at the end, which may come with rows.
  bool Read(duckdb::DataChunk& out) {
    while (!decoder_.Fill(out)) {
      std::optional<std::string> reply = fetcher_.Next();
      if (!reply) {
        decoder_ = {};
        return false;
      }
      decoder_.Start(std::move(*reply));
    }
    return true;
  }

 private:
  SliceFetcher fetcher_;
  SliceDecoder decoder_;
};

class PhysicalShuffleLeaf : public PhysicalOperator {
 public:
  PhysicalShuffleLeaf(duckdb::PhysicalPlan& plan, const duckdb::LogicalOperator& logical, const ShuffleReading& reading,
                      sql::pb::ShuffleRead read)
      : PhysicalOperator(plan, PhysicalOperatorType::EXTENSION, logical.types, logical.estimated_cardinality),
        reading_(reading),
        read_(std::move(read)) {}

  const sql::pb::ShuffleRead& read() const { return read_; }

  std::string GetName() const override { return "SHUFFLED"; }
  bool IsSource() const override { return true; }
  duckdb::unique_ptr<duckdb::GlobalSourceState> GetGlobalSourceState(duckdb::ClientContext&) const override {
    return embedded::FromDuckDb([&] { return duckdb::make_uniq<ShuffleReader>(reading_, read_); });
  }
  duckdb::SourceResultType GetData(duckdb::ExecutionContext&, duckdb::DataChunk& chunk,
                                   duckdb::OperatorSourceInput& input) const override {
    const bool more = embedded::FromDuckDb([&] { return input.global_state.Cast<ShuffleReader>().Read(chunk); });
    return more ? duckdb::SourceResultType::HAVE_MORE_OUTPUT : duckdb::SourceResultType::FINISHED;
  }

 private:
  const ShuffleReading& reading_;
  const sql::pb::ShuffleRead read_;
};

class LogicalShuffleLeaf : public sql::LogicalStandIn {
 public:
  LogicalShuffleLeaf(const ShuffleReading& reading, LogicalOperator& placeholder, sql::pb::ShuffleRead read)
      : LogicalStandIn(placeholder), reading_(reading), read_(std::move(read)) {}

  const sql::pb::ShuffleRead& read() const { return read_; }

  PhysicalOperator& CreatePlan(duckdb::ClientContext&, duckdb::PhysicalPlanGenerator& planner) override {
    return planner.Make<PhysicalShuffleLeaf>(*this, reading_, read_);
  }

 private:
  const ShuffleReading& reading_;
  const sql::pb::ShuffleRead read_;
};

}  // namespace

sql::OperatorPtr MakeShuffleLeaf(const ShuffleReading& reading, duckdb::LogicalOperator& placeholder,
                                 const sql::pb::ShuffleRead& read) {
  if (!reading.session) throw Error(sqlstate::kInternal, "a fragment came without its inputs");
  return duckdb::make_uniq<LogicalShuffleLeaf>(reading, placeholder, read);
}

const sql::pb::ShuffleRead* AsShuffleLeaf(const PhysicalOperator& op) {
  const auto* leaf = dynamic_cast<const PhysicalShuffleLeaf*>(&op);
  return leaf ? &leaf->read() : nullptr;
}

const sql::pb::ShuffleRead* AsShuffleLeaf(const duckdb::LogicalOperator& op) {
  const auto* leaf = dynamic_cast<const LogicalShuffleLeaf*>(&op);
  return leaf ? &leaf->read() : nullptr;
}

ShuffleSink::ShuffleSink(duckdb::PhysicalPlan& plan, PhysicalOperator& child, const ShuffleSession& session,
                         const sql::pb::FragmentPlan& fragment)
    : PhysicalOperator(plan, PhysicalOperatorType::EXTENSION, child.types, child.estimated_cardinality),
      writer_(session.store(), session.task(), child.types, fragment.has_folding() ? &fragment.folding() : nullptr) {
  children.push_back(child);
}

duckdb::SinkResultType ShuffleSink::Sink(duckdb::ExecutionContext&, duckdb::DataChunk& chunk,
                                         duckdb::OperatorSinkInput& input) const {
  const auto guard = input.global_state.Lock();  // The branches of a union are separate pipelines.
  embedded::FromDuckDb([&] { writer_.Append(chunk); });
  return duckdb::SinkResultType::NEED_MORE_INPUT;
}

}  // namespace varve::exec
