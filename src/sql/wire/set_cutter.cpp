#include "sql/wire/set_cutter.h"

#include <duckdb/common/vector_operations/vector_operations.hpp>
#include <duckdb/execution/physical_plan_generator.hpp>

#include <algorithm>
#include <ranges>

#include "sql/wire/operators.h"
#include "sql/wire/set_encoding.h"

namespace varve::sql {
namespace {

using duckdb::DataChunk;
using duckdb::FlatVector;
using duckdb::PhysicalOperator;
using duckdb::string_t;

struct Cutting : duckdb::OperatorState {
  explicit Cutting(SetCutter cutter) : cutter(std::move(cutter)) {}

  SetCutter cutter;
  bool has_input = false;
};

class PhysicalCut : public PhysicalOperator {
 public:
  PhysicalCut(duckdb::PhysicalPlan& plan, PhysicalOperator& input, SetCutter cutter)
      : PhysicalOperator(plan, duckdb::PhysicalOperatorType::EXTENSION, input.types, input.estimated_cardinality),
        cutter_(std::move(cutter)) {
    children.push_back(input);
  }

  duckdb::unique_ptr<duckdb::OperatorState> GetOperatorState(duckdb::ExecutionContext&) const override {
    return duckdb::make_uniq<Cutting>(cutter_);
  }

  duckdb::OperatorResultType Execute(duckdb::ExecutionContext&, DataChunk& input, DataChunk& output,
                                     duckdb::GlobalOperatorState&, duckdb::OperatorState& state) const override {
    auto& cutting = state.Cast<Cutting>();
    if (!cutting.has_input) cutting.cutter.Start(input);
    cutting.has_input = cutting.cutter.Next(output);
    return cutting.has_input ? duckdb::OperatorResultType::HAVE_MORE_OUTPUT
                             : duckdb::OperatorResultType::NEED_MORE_INPUT;
  }

 private:
  const SetCutter cutter_;
};

class LogicalCut : public LogicalStandIn {
 public:
  LogicalCut(LogicalOperator& partial, SetCutter cutter) : LogicalStandIn(partial), cutter_(std::move(cutter)) {}

  PhysicalOperator& CreatePlan(duckdb::ClientContext&, duckdb::PhysicalPlanGenerator& planner) override {
    return planner.Make<PhysicalCut>(planner.CreatePlan(*children[0]), cutter_);
  }

 private:
  const SetCutter cutter_;
};

bool HasParts(const pb::AggregateExport& how) { return how.distinct_values().part_bits() != 0; }

}  // namespace

std::optional<SetCutter> SetCutter::For(const pb::FragmentPlan& plan, const Types& types) {
  if (std::ranges::none_of(plan.exports(), HasParts)) return std::nullopt;
  SetCutter cutter;
  cutter.part_column_ = types.size() - plan.exports_size() - 1;
  for (const auto [position, how] : std::views::enumerate(plan.exports())) {
    if (HasParts(how)) cutter.set_columns_.push_back(cutter.part_column_ + 1 + position);
  }
  return cutter;
}

void SetCutter::Start(DataChunk& groups) {
  groups.Flatten();
  groups_ = &groups;
  rows_.clear();
  pieces_.clear();
  given_ = 0;
  std::vector<std::string_view> sets(set_columns_.size());
  for (uint32_t group = 0; group < groups.size(); ++group) {
    for (auto [set, column] : std::views::zip(sets, set_columns_)) {
      const string_t& blob = FlatVector::GetData<string_t>(groups.data[column])[group];
      set = {blob.GetData(), blob.GetSize()};
    }
    const auto next_part = [](std::string_view set) { return set.empty() ? UINT32_MAX : TakePiece(set).first; };
    for (uint32_t part = 0; part != UINT32_MAX; part = std::ranges::min(sets | std::views::transform(next_part))) {
      rows_.push_back({group, part});
      for (std::string_view& set : sets) pieces_.push_back(next_part(set) == part ? TakePiece(set).second : "");
    }
  }
}

bool SetCutter::Next(DataChunk& out) {
  const auto rows = std::span(rows_).subspan(given_, std::min<size_t>(rows_.size() - given_, STANDARD_VECTOR_SIZE));
  if (rows.empty()) return false;
  duckdb::SelectionVector groups(rows.size());
  for (size_t i = 0; i < rows.size(); ++i) groups.set_index(i, rows[i].group);
  for (size_t column = 0, set = 0; column < out.ColumnCount(); ++column) {
    duckdb::Vector& values = out.data[column];
    if (column == part_column_) {
      std::ranges::transform(rows, FlatVector::GetData<uint32_t>(values), &Row::part);
    } else if (std::ranges::contains(set_columns_, column)) {
      for (size_t i = 0; i < rows.size(); ++i) {
        const std::string_view piece = pieces_[(given_ + i) * set_columns_.size() + set];
        FlatVector::GetData<string_t>(values)[i] = string_t(piece.data(), piece.size());
      }
      ++set;
    } else {
      duckdb::VectorOperations::Copy(groups_->data[column], values, groups, rows.size(), 0, 0);
      for (size_t i = 0; column > part_column_ && i < rows.size(); ++i) {
        if (rows[i].part != 0) FlatVector::SetNull(values, i, true);
      }
    }
  }
  out.SetCardinality(rows.size());
  given_ += rows.size();
  return true;
}

void CutSets(const pb::FragmentPlan& plan, duckdb::LogicalOperator& root) {
  if (std::ranges::none_of(plan.exports(), HasParts)) return;
  OperatorPtr& partial = root.children[0];
  partial->ResolveOperatorTypes();
  PutAbove(partial, duckdb::make_uniq<LogicalCut>(*partial, *SetCutter::For(plan, partial->types)));
}

}  // namespace varve::sql
