#include "exec/kernels/group_operator.h"

#include <duckdb/execution/physical_plan_generator.hpp>
#include <duckdb/storage/buffer_manager.hpp>

#include "embedded/instance.h"
#include "exec/kernels/filters/selector.h"
#include "exec/kernels/groups/aggregation.h"
#include "sql/aggregates/aggregate_export.h"
#include "sql/wire/operators.h"

namespace varve::exec::kernels {
namespace {

using duckdb::DataChunk;
using duckdb::PhysicalOperator;

// Asking for less would take DuckDB's lock too often.
constexpr size_t kReservedAtOnce = 1 << 20;

// One of DuckDB's vectors as a column without codes.
class PlainColumn {
 public:
  const columns::Column& Show(duckdb::Vector& vector, uint32_t rows, uint64_t unit) {
    if (std::exchange(unit_, unit) == unit) return column_;
    vector.Flatten(rows);
    const duckdb::ValidityMask& valid = duckdb::FlatVector::Validity(vector);
    column_ = {.encoding = columns::Encoding::kPlain,
               .rows = rows,
               .nulls = static_cast<uint32_t>(rows - valid.CountValid(rows))};
    if (column_.nulls != 0) column_.validity = CopyWithSlack(valid.GetData(), (rows + 63) / 64, validity_);
    if (vector.GetType().InternalType() == duckdb::PhysicalType::VARCHAR) {
      CopyStrings(duckdb::FlatVector::GetData<duckdb::string_t>(vector), valid);
    } else {
      column_.width = duckdb::GetTypeIdSize(vector.GetType().InternalType());
      column_.data = CopyWithSlack(reinterpret_cast<const char*>(vector.GetData()), rows * column_.width, bytes_);
      for (size_t row = 0; column_.nulls != 0 && row < rows; ++row) {
        if (!valid.RowIsValidUnsafe(row)) std::fill_n(&bytes_[row * column_.width], column_.width, 0);
      }
    }
    return column_;
  }

 private:
  template <typename T>
  static T* WithSlack(std::vector<T>& room, size_t items) {
    if (room.size() < items + columns::kSlackBytes) room.resize(items + columns::kSlackBytes);
    return room.data();
  }

  template <typename T>
  static const T* CopyWithSlack(const T* from, size_t items, std::vector<T>& room) {
    std::copy_n(from, items, WithSlack(room, items));
    return room.data();
  }

  void CopyStrings(const duckdb::string_t* strings, const duckdb::ValidityMask& valid) {
    uint32_t* offsets = WithSlack(offsets_, column_.rows + 1);
    size_t total = 0;
    for (size_t row = 0; row < column_.rows; ++row) {
      total += valid.RowIsValid(row) ? strings[row].GetSize() : 0;
      offsets[row + 1] = static_cast<uint32_t>(total);
    }
    if (total > UINT32_MAX) throw duckdb::OutOfMemoryException("the strings of a chunk are too long for the kernels");
    char* bytes = WithSlack(bytes_, total);
    for (size_t row = 0; row < column_.rows; ++row) {
      if (valid.RowIsValid(row)) std::memcpy(bytes + offsets[row], strings[row].GetData(), strings[row].GetSize());
    }
    column_.strings = {column_.rows, offsets, bytes};
  }

  uint64_t unit_ = 0;
  columns::Column column_;
  std::vector<char> bytes_;
  std::vector<uint32_t> offsets_;
  std::vector<uint64_t> validity_;
};

// Then other partitions have rows of its groups.
bool IsExported(const sql::ExpressionPtr& call) {
  return sql::Exported::Of(call->Cast<duckdb::BoundAggregateExpression>()) != nullptr;
}

struct Setup {
  const sql::kernels::Pipeline& pipeline;
  const JoinSides& sides;
  const Cancellation& cancel;
};

// Each chunk is a unit.
class Groups {
 public:
  Groups(duckdb::ClientContext& context, const Setup& setup, SizeNotes& sizes)
      : sizes_(sizes),
        memory_(duckdb::BufferManager::GetBufferManager(context)),
        columns_(setup.pipeline.relations[0].types.size()),
        scan_{context, setup.pipeline, setup.sides, 0,
              [this](uint32_t i) -> const auto& { return columns_[i].Show(input_.data[i], scan_.rows, scan_.unit); }},
        selector_(terms_, setup.cancel) {
    input_.InitializeEmpty(setup.pipeline.relations[0].types);
    aggregation_.TradeSizes(sizes_);
  }
  Groups(const Groups&) = delete;
  ~Groups() { memory_.FreeReservedMemory(reserved_); }

  void Add(DataChunk& chunk) {
    input_.Reference(chunk);
    ++scan_.unit;
    scan_.rows = chunk.size();
    selector_.Start();
    selector_.Finish([&](const Batch& batch) {
      aggregation_.Add(batch);
      if (aggregation_.bytes() <= reserved_ + kReservedAtOnce) return;
      memory_.ReserveMemory(aggregation_.bytes() - reserved_);
      reserved_ = aggregation_.bytes();
    });
  }

  bool Next(DataChunk& out) {
    if (!std::exchange(is_closed_, true)) {
      aggregation_.TradeSizes(sizes_);
      aggregation_.Close(std::ranges::none_of(scan_.pipeline.aggregates, IsExported));
    }
    return aggregation_.Next(out);
  }

 private:
  SizeNotes& sizes_;
  duckdb::BufferManager& memory_;
  size_t reserved_ = 0;
  DataChunk input_;
  std::vector<PlainColumn> columns_;
  Scan scan_;
  Terms terms_{scan_};
  Selector selector_;
  Aggregation aggregation_{terms_, nullptr, &input_};
  bool is_closed_ = false;
};

struct GroupsState : duckdb::GlobalSinkState {
  std::optional<Groups> groups;
};

class PhysicalGroups : public PhysicalOperator {
 public:
  PhysicalGroups(duckdb::PhysicalPlan& plan, const duckdb::LogicalOperator& logical, PhysicalOperator& input,
                 const Setup& setup)
      : PhysicalOperator(plan, duckdb::PhysicalOperatorType::EXTENSION, logical.types, logical.estimated_cardinality),
        setup_(setup) {
    children.push_back(input);
  }

  std::string GetName() const override { return "GROUPS"; }
  bool IsSink() const override { return true; }
  bool IsSource() const override { return true; }
  duckdb::OrderPreservationType SourceOrder() const override { return duckdb::OrderPreservationType::NO_ORDER; }

  duckdb::unique_ptr<duckdb::GlobalSinkState> GetGlobalSinkState(duckdb::ClientContext& context) const override {
    auto state = duckdb::make_uniq<GroupsState>();
    embedded::FromDuckDb([&] { state->groups.emplace(context, setup_, sizes_); });
    return state;
  }

  duckdb::SinkResultType Sink(duckdb::ExecutionContext&, DataChunk& chunk,
                              duckdb::OperatorSinkInput& input) const override {
    auto& state = input.global_state.Cast<GroupsState>();
    const auto guard = state.Lock();  // The branches of a union are separate pipelines.
    try {
      embedded::FromDuckDb([&] { state.groups.value().Add(chunk); });
    } catch (...) {
      state.groups.reset();  // A second attempt needs the memory.
      throw;
    }
    return duckdb::SinkResultType::NEED_MORE_INPUT;
  }

  duckdb::SourceResultType GetData(duckdb::ExecutionContext&, DataChunk& chunk,
                                   duckdb::OperatorSourceInput&) const override {
    const bool more = embedded::FromDuckDb([&] { return sink_state->Cast<GroupsState>().groups.value().Next(chunk); });
    return more ? duckdb::SourceResultType::HAVE_MORE_OUTPUT : duckdb::SourceResultType::FINISHED;
  }

 private:
  const Setup setup_;
  mutable SizeNotes sizes_;  // One thread runs a plan, for one partition after another.
};

class LogicalGroups : public sql::LogicalStandIn {
 public:
  LogicalGroups(LogicalOperator& replaced, const Setup& setup) : LogicalStandIn(replaced), setup_(setup) {}

  PhysicalOperator& CreatePlan(duckdb::ClientContext&, duckdb::PhysicalPlanGenerator& planner) override {
    return planner.Make<PhysicalGroups>(*this, planner.CreatePlan(*children[0]), setup_);
  }

 private:
  const Setup setup_;
};

}  // namespace

void GroupWithKernels(sql::OperatorPtr& aggregate, const sql::kernels::Pipeline& pipeline, const JoinSides& sides,
                      const Cancellation& cancel) {
  auto groups = duckdb::make_uniq<LogicalGroups>(*aggregate, Setup{pipeline, sides, cancel});
  sql::OperatorPtr* input = &aggregate;
  for (size_t i = 0; i < pipeline.input_depth; ++i) input = &(*input)->children[0];
  groups->children.push_back(std::move(*input));
  aggregate = std::move(groups);
}

}  // namespace varve::exec::kernels
