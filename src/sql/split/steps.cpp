#include "sql/split/steps.h"

#include <duckdb/storage/buffer_manager.hpp>

#include <algorithm>

#include "sql/estimates/estimates.h"

namespace varve::sql {
namespace {

// Counts the strings' own bytes, which a collection keeps in blocks that are mostly empty when it is small.
uint64_t MeasureValues(const duckdb::ColumnDataCollection& rows) {
  constexpr uint64_t kSmallBytes = 1 << 20;
  return rows.SizeInBytes() < kSmallBytes ? rows.Count() * EstimateRowBytes(rows.Types()) : rows.SizeInBytes();
}

}  // namespace

Steps::Steps(duckdb::Binder& binder, Exchange* exchange, RunOnCoordinator run, bool described)
    : binder_(binder), exchange_(exchange), run_(std::move(run)), described_(described) {}

Steps::~Steps() {
  for (auto step = steps_.rbegin(); step != steps_.rend(); ++step) {
    if (const auto* stage = std::get_if<std::shared_ptr<Stage>>(&*step)) (*stage)->Close();
  }
}

std::shared_ptr<Stage> Steps::StartStage(OperatorPtr plan, Stage::Output output,
                                         const std::optional<pb::Folding>& folding) {
  auto stage = std::make_shared<Stage>(steps_.size() + 1, binder_.context, std::move(plan), output, exchange_, folding);
  steps_.emplace_back(stage);
  return stage;
}

void Steps::AwaitHeldOutputs() {
  for (const auto& step : steps_) {
    const auto* stage = std::get_if<std::shared_ptr<Stage>>(&step);
    if (stage == nullptr) continue;
    (*stage)->AwaitHeldOutput();
    (*stage)->GiveUpAfter(SIZE_MAX);
  }
}

bool Steps::HasProvedLarge() const {
  return std::ranges::any_of(steps_, [](const auto& step) {
    const auto* stage = std::get_if<std::shared_ptr<Stage>>(&step);
    return stage != nullptr && (*stage)->proved_large();
  });
}

bool Steps::MayYetReadDerivedFiles() const {
  const auto any_stage = [&](const auto& test) {
    return std::ranges::any_of(steps_, [&](const auto& step) {
      const auto* stage = std::get_if<std::shared_ptr<Stage>>(&step);
      return stage != nullptr && test(**stage);
    });
  };
  const bool is_any_running = any_stage([](const Stage& stage) { return stage.is_running(); });
  return any_stage([&](const Stage& stage) { return stage.MayYetReadDerivedFiles(is_any_running); });
}

void Steps::Gather(OperatorPtr& op, Stage::Output output, bool rescanned) {
  op = MakeGatherOperator(StartStage(std::move(op), output), rescanned);
}

void Steps::ShuffleByRoute(OperatorPtr& op, ExpressionPtr route, size_t width,
                           const std::optional<pb::Folding>& folding) {
  Bindings bindings = op->GetColumnBindings();
  Expressions columns = ColumnsOf(*op);
  bindings.resize(width);
  columns.resize(width);
  columns.push_back(std::move(route));
  PutProjectionAbove(op, binder_.GenerateTableIndex(), std::move(columns));
  op = duckdb::make_uniq<LogicalShuffled>(StartStage(std::move(op), Stage::Output::kShuffled, folding),
                                          std::move(bindings));
}

void Steps::ShuffleByHash(OperatorPtr& op, const std::vector<const duckdb::Expression*>& keys,
                          const std::optional<pb::Folding>& folding) {
  const Expressions columns = ColumnsOf(*op);
  Expressions arguments;
  std::vector<uint32_t> positions;
  for (const duckdb::Expression* key : keys) {
    arguments.push_back(key->Copy());
    const auto column = std::ranges::find_if(columns, [&](const ExpressionPtr& known) { return known->Equals(*key); });
    if (column != columns.end()) positions.push_back(column - columns.begin());
  }
  // The inner hash is the one by which DuckDB's joins and groupings find equal keys. Their tables use its top bits,
  // which would be alike within a partition but for the outer one.
  ExpressionPtr route = Call(binder_, "hash", ListOf(Call(binder_, "hash", std::move(arguments))));
  ShuffleByRoute(op, std::move(route), columns.size(), folding);
  if (positions.size() == keys.size()) op->Cast<LogicalShuffled>().stage().key_positions = std::move(positions);
}

void Steps::Compute(OperatorPtr& op) {
  op->ResolveOperatorTypes();
  Bindings bindings = op->GetColumnBindings();
  const auto result =
      std::make_shared<ComputedRows>(steps_.size() + 1,
                                     std::make_unique<duckdb::ColumnDataCollection>(
                                         duckdb::BufferManager::GetBufferManager(binder_.context), op->types),
                                     op->estimated_cardinality, EstimateResultBytes(*op));
  EarlyStep step{.result = result};
  if (described_) DescribeTree(*op, step.lines);
  steps_.emplace_back(std::move(step));
  if (runs()) {
    run_(std::move(op), *result->rows);
    result->count = result->rows->Count();
    result->bytes = MeasureValues(*result->rows);
  }
  op = duckdb::make_uniq<LogicalComputed>(result, std::move(bindings));
}

std::vector<std::string> Steps::Describe() const {
  std::vector<std::string> lines;
  for (const auto& step : steps_) {
    if (const auto* early = std::get_if<EarlyStep>(&step)) {
      lines.push_back(fmt::format("Step {}, on the coordinator", early->result->step));
      if (runs()) lines.push_back(fmt::format("  Rows: {}", early->result->count));
      lines.append_range(early->lines);
    } else {
      std::get<std::shared_ptr<Stage>>(step)->Describe(lines);
    }
  }
  return lines;
}

}  // namespace varve::sql
