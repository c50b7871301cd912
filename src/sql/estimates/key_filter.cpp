#include "sql/estimates/key_filter.h"

#include <duckdb/common/vector_operations/vector_operations.hpp>
#include <duckdb/execution/column_binding_resolver.hpp>
#include <duckdb/execution/operator/join/physical_join.hpp>
#include <duckdb/planner/filter/constant_filter.hpp>
#include <duckdb/planner/filter/optional_filter.hpp>
#include <duckdb/storage/buffer_manager.hpp>

#include <algorithm>
#include <bit>
#include <cstring>
#include <limits>

#include "sql/estimates/estimates.h"
#include "sql/wire/operators.h"

namespace varve::sql {
namespace {

using duckdb::DataChunk;
using duckdb::ExpressionType;
using duckdb::idx_t;
using duckdb::UnifiedVectorFormat;
using duckdb::Vector;

// A bit for each integer, folded onto itself until it has a fitting size. Unlike a Bloom filter it is exact for keys
// from a narrow range, and neighbouring keys share a cache line, which sorted tables gain from.
class FoldedBitmap {
 public:
  FoldedBitmap(duckdb::Allocator& allocator, uint64_t keys)
      : shift_(std::clamp<int>(std::bit_width(keys * kBitsPerKey), kMinShift, kMaxShift)),
        memory_(allocator.Allocate((size_t{1} << shift_) / 8)),
        words_(reinterpret_cast<uint64_t*>(memory_.get())) {
    std::memset(words_, 0, memory_.GetSize());
  }

  void Add(uint64_t key) {
    const uint64_t bit = BitOf(key);
    words_[bit / 64] |= uint64_t{1} << (bit % 64);
  }
  bool MayHave(uint64_t key) const {
    const uint64_t bit = BitOf(key);
    return (words_[bit / 64] >> (bit % 64)) & 1;
  }

 private:
  static constexpr uint64_t kBitsPerKey = 24;
  static constexpr int kMinShift = 21;
  static constexpr int kMaxShift = 27;
  static constexpr uint64_t kOddStride = 0x9E37'79B9'7F4A'7C15;

  uint64_t BitOf(uint64_t key) const { return (key + (key >> shift_) * kOddStride) & ((uint64_t{1} << shift_) - 1); }

  int shift_;
  duckdb::AllocatedData memory_;
  uint64_t* words_;
};

// Calls `use` with the keys as integers: themselves, or else their hashes.
template <typename Use>
void WithIntegerKeys(Vector& keys, idx_t count, const Use& use) {
  UnifiedVectorFormat format;
  keys.ToUnifiedFormat(count, format);
  const auto use_values = [&]<typename T>(T) {
    const T* values = UnifiedVectorFormat::GetData<T>(format);
    if (!format.sel->IsSet()) return use(format, [values](idx_t row) { return values[row]; });
    use(format, [values, rows = format.sel->data()](idx_t row) { return values[rows[row]]; });
  };
  if (WithIntegerType(keys.GetType(), use_values)) return;
  Vector hashes(duckdb::LogicalType::HASH, count);
  duckdb::VectorOperations::Hash(keys, hashes, count);
  hashes.Flatten(count);
  use(format, [values = duckdb::FlatVector::GetData<duckdb::hash_t>(hashes)](idx_t row) {
    return static_cast<int64_t>(values[row]);
  });
}

struct Keys : duckdb::GlobalSinkState {
  Keys(duckdb::ClientContext& context, uint64_t count) : bitmap(duckdb::BufferAllocator::Get(context), count) {}

  FoldedBitmap bitmap;
  int64_t min = std::numeric_limits<int64_t>::max();
  int64_t max = std::numeric_limits<int64_t>::min();
  bool passes_null = false;
};

class PhysicalKeyFilter : public duckdb::PhysicalJoin {
 public:
  PhysicalKeyFilter(duckdb::PhysicalPlan& plan, duckdb::LogicalComparisonJoin& join, PhysicalOperator& scan,
                    PhysicalOperator& keys)
      : PhysicalJoin(plan, join, duckdb::PhysicalOperatorType::EXTENSION, duckdb::JoinType::SEMI,
                     join.estimated_cardinality),
        column_(join.conditions[0].left->Cast<duckdb::BoundReferenceExpression>().index),
        matches_null_(join.conditions[0].comparison == ExpressionType::COMPARE_NOT_DISTINCT_FROM),
        key_count_(join.children[1]->estimated_cardinality) {
    children.push_back(scan);
    children.push_back(keys);
    if (join.filter_pushdown) scans_ = std::move(join.filter_pushdown->probe_info);
  }

  std::string GetName() const override { return "KEY_FILTER"; }
  bool IsSink() const override { return true; }
  duckdb::unique_ptr<duckdb::GlobalSinkState> GetGlobalSinkState(duckdb::ClientContext& context) const override {
    for (const duckdb::JoinFilterPushdownFilter& scan : scans_) scan.dynamic_filters->ClearFilters(*this);
    return duckdb::make_uniq<Keys>(context, key_count_);
  }

  duckdb::SinkResultType Sink(duckdb::ExecutionContext&, DataChunk& chunk,
                              duckdb::OperatorSinkInput& input) const override {
    auto& keys = input.global_state.Cast<Keys>();
    const auto guard = keys.Lock();
    WithIntegerKeys(chunk.data[0], chunk.size(), [&](const UnifiedVectorFormat& format, const auto& key_at) {
      // In locals, because the compiler must assume that setting a bit changes any other 64-bit field.
      int64_t min = keys.min;
      int64_t max = keys.max;
      const idx_t rows = chunk.size();
      const bool may_be_null = !format.validity.AllValid();
      for (idx_t row = 0; row < rows; ++row) {
        if (may_be_null && !format.validity.RowIsValid(format.sel->get_index(row))) {
          keys.passes_null = matches_null_;
          continue;
        }
        const int64_t key = key_at(row);
        keys.bitmap.Add(key);
        min = std::min(min, key);
        max = std::max(max, key);
      }
      keys.min = min;
      keys.max = max;
    });
    return duckdb::SinkResultType::NEED_MORE_INPUT;
  }

  duckdb::SinkFinalizeType Finalize(duckdb::Pipeline&, duckdb::Event&, duckdb::ClientContext&,
                                    duckdb::OperatorSinkFinalizeInput& input) const override {
    const auto& keys = input.global_state.Cast<Keys>();
    if (keys.passes_null) return duckdb::SinkFinalizeType::READY;
    if (keys.min > keys.max) return duckdb::SinkFinalizeType::NO_OUTPUT_POSSIBLE;
    WithIntegerType(types[column_], [&]<typename T>(T) {
      Bound(ExpressionType::COMPARE_GREATERTHANOREQUALTO, static_cast<T>(keys.min));
      Bound(ExpressionType::COMPARE_LESSTHANOREQUALTO, static_cast<T>(keys.max));
    });
    return duckdb::SinkFinalizeType::READY;
  }

  duckdb::unique_ptr<duckdb::OperatorState> GetOperatorState(duckdb::ExecutionContext&) const override {
    return duckdb::make_uniq<duckdb::CachingOperatorState>();
  }

  duckdb::OperatorResultType ExecuteInternal(duckdb::ExecutionContext&, DataChunk& input, DataChunk& output,
                                             duckdb::GlobalOperatorState&, duckdb::OperatorState&) const override {
    const auto& keys = sink_state->Cast<Keys>();
    const idx_t rows = input.size();
    duckdb::SelectionVector passed(rows);
    idx_t count = 0;
    WithIntegerKeys(input.data[column_], rows, [&](const UnifiedVectorFormat& format, const auto& key_at) {
      duckdb::sel_t* out = passed.data();
      const bool may_be_null = !format.validity.AllValid();
      idx_t kept = 0;
      for (idx_t row = 0; row < rows; ++row) {
        const bool is_null = may_be_null && !format.validity.RowIsValid(format.sel->get_index(row));
        out[kept] = row;
        kept += is_null ? keys.passes_null : keys.bitmap.MayHave(static_cast<int64_t>(key_at(row)));
      }
      count = kept;
    });
    if (count == rows) {
      output.Reference(input);
    } else if (count > 0) {
      output.Slice(input, passed, count);
    }
    return duckdb::OperatorResultType::NEED_MORE_INPUT;
  }

 private:
  // Lets the scan skip row groups.
  template <typename T>
  void Bound(ExpressionType comparison, T key) const {
    duckdb::Value value = duckdb::Value::CreateValue(key);
    value.Reinterpret(types[column_]);
    for (const duckdb::JoinFilterPushdownFilter& scan : scans_) {
      scan.dynamic_filters->PushFilter(
          *this, scan.columns[0].probe_column_index.column_index,
          duckdb::make_uniq<duckdb::OptionalFilter>(duckdb::make_uniq<duckdb::ConstantFilter>(comparison, value)));
    }
  }

  idx_t column_;
  bool matches_null_;
  uint64_t key_count_;
  duckdb::vector<duckdb::JoinFilterPushdownFilter> scans_;
};

class RunnableKeyFilter : public LogicalStandIn {
 public:
  explicit RunnableKeyFilter(OperatorPtr join) : LogicalStandIn(*join), join_(std::move(join)) {}

  void ResolveColumnBindings(duckdb::ColumnBindingResolver& resolver, Bindings&) override {
    resolver.VisitOperator(*join_);
  }

  duckdb::PhysicalOperator& CreatePlan(duckdb::ClientContext&, duckdb::PhysicalPlanGenerator& planner) override {
    duckdb::PhysicalOperator& scan = planner.CreatePlan(*join_->children[0]);
    duckdb::PhysicalOperator& keys = planner.CreatePlan(*join_->children[1]);
    return planner.Make<PhysicalKeyFilter>(join_->Cast<duckdb::LogicalComparisonJoin>(), scan, keys);
  }

 private:
  OperatorPtr join_;
};

}  // namespace

LogicalKeyFilter::LogicalKeyFilter(OperatorPtr scan, ExpressionPtr column, ExpressionType comparison, OperatorPtr keys)
    : LogicalComparisonJoin(duckdb::JoinType::SEMI) {
  duckdb::JoinCondition& condition = conditions.emplace_back();
  condition.left = std::move(column);
  condition.right = std::move(ColumnsOf(*keys)[0]);
  condition.comparison = comparison;
  SetEstimatedCardinality(scan->estimated_cardinality);
  children.push_back(std::move(scan));
  children.push_back(std::move(keys));
  ResolveOperatorTypes();
}

LogicalKeyFilter::LogicalKeyFilter(duckdb::LogicalComparisonJoin& arrived)
    : LogicalComparisonJoin(duckdb::JoinType::SEMI) {
  conditions = std::move(arrived.conditions);
  children = std::move(arrived.children);
  left_projection_map = std::move(arrived.left_projection_map);
  types = std::move(arrived.types);
  SetEstimatedCardinality(arrived.estimated_cardinality);
}

void ImplementKeyFilter(OperatorPtr& join) { join = duckdb::make_uniq<RunnableKeyFilter>(std::move(join)); }

}  // namespace varve::sql
