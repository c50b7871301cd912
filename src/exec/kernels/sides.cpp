#include "exec/kernels/sides.h"

#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>

#include "embedded/instance.h"
#include "exec/kernels/filters/selector.h"
#include "exec/kernels/joins/computed_side.h"
#include "exec/kernels/joins/key_bits_side.h"
#include "exec/kernels/joins/prints_side.h"
#include "sql/logical/clock.h"

namespace varve::exec::kernels {
namespace {

using sql::kernels::Relation;
using sql::kernels::Step;

// Filtering fewer rows again costs less than naming the filters.
constexpr uint32_t kLeastReusedRows = 1 << 14;

class Joining {
 public:
  Joining(sql::kernels::Pipeline& pipeline, const RunnerSetup& setup, duckdb::Connection& connection,
          Dimensions& dimensions, JoinSides& sides)
      : pipeline_(pipeline), setup_(setup), connection_(connection), dimensions_(dimensions), sides_(sides) {}

  // Null if the kernels cannot hold it.
  std::shared_ptr<const JoinSide> NewSide(uint32_t number) {
    Relation& relation = pipeline_.relations[number];
    if (auto prints = StreamPrints(relation)) return prints;
    const auto rows = relation.scan == nullptr ? ComputeSide(connection_, relation, setup_.reads->cancel) : nullptr;
    if (auto bits = rows ? SideOfKeyBits(pipeline_, relation, *rows) : nullptr) return bits;
    if (rows && PrintsSideMaker::Suits(relation, rows->Count())) {
      PrintsSideMaker maker(relation, rows->Count());
      for (duckdb::DataChunk& chunk : rows->Chunks()) maker.Add(chunk);
      return std::move(maker).Finish();
    }
    IndexedTable table =
        rows ? dimensions_.Index(relation, *rows) : dimensions_.Load(*connection_.context, relation, setup_.reads);
    const auto filter = [&] { return Filter(number, table); };
    // Without filters it is one more index over the whole table.
    const bool may_keep = relation.steps.empty() || (setup_.plan.result_reuse() && table.rows >= kLeastReusedRows);
    std::string name = fmt::format("passing {} {} ", setup_.plan.time_zone(), setup_.plan.calendar());
    Kept& kept = dimensions_.derived();
    auto passing = may_keep && Describe(number, table, name) ? kept.Get(name, setup_.reads->cancel, filter)
                                                             : std::make_shared<const PassingRows>(filter());
    std::optional<Bands> bands = relation.band_value ? Bands::Of(BandsOf(number, table, passing->mask)) : std::nullopt;
    if (relation.band_value && !bands) return nullptr;
    return std::make_shared<JoinSide>(std::move(table), relation, std::move(passing), std::move(bands));
  }

 private:
  // Integers are collected first, since a bit for each is better if they lie close together.
  std::shared_ptr<const JoinSide> StreamPrints(Relation& relation) const {
    const uint64_t keys = relation.subplan != nullptr ? (*relation.subplan)->estimated_cardinality : 0;
    if (!PrintsSideMaker::Suits(relation, keys) || !KeyPrints::Suits(relation.probe_keys[0]->return_type))
      return nullptr;
    PrintsSideMaker maker(relation, keys);
    StreamSide(connection_, relation, setup_.reads->cancel, [&](duckdb::DataChunk& chunk) { maker.Add(chunk); });
    return std::move(maker).Finish();
  }

  Scan ScanOf(uint32_t number, const IndexedTable& table) const {
    return {.context = *connection_.context,
            .pipeline = pipeline_,
            .sides = sides_,
            .relation = number,
            .column = [&table](uint32_t i) -> const auto& { return table.column(i); },
            .rows = table.rows,
            .table = &table};
  }

  PassingRows Filter(uint32_t number, const IndexedTable& table) const {
    const Scan scan = ScanOf(number, table);
    Terms terms(scan);
    return {table, pipeline_.relations[number], Selector(terms, setup_.reads->cancel).Passing()};
  }

  // The ranges of the `chosen` rows, but for those that hold no value.
  std::vector<Bands::Band> BandsOf(uint32_t number, const IndexedTable& table, const RowMask& chosen) const {
    const Scan scan = ScanOf(number, table);
    Terms terms(scan);
    Batch batch;
    batch.rows[0].relation = number;
    batch.ascends = true;
    int64_t* rows = batch.rows[0].numbers.get();
    std::vector<Bands::Band> bands;
    for (size_t word = 0; word < chosen.words().size();) {
      batch.Changed(simd::ListBits(chosen.words().data(), word, chosen.words().size(), rows, kBatchRows));
      if (batch.size == 0) break;
      const size_t first = bands.size();
      for (size_t i = 0; i < batch.size; ++i) bands.push_back({.row = static_cast<int32_t>(rows[i])});
      for (const auto& [comparison, bound] : pipeline_.relations[number].band_ends) {
        const Integers& ends = *terms.Get(*bound).AsIntegers(batch);
        for (size_t i = 0; i < batch.size; ++i) {
          const bool is_null = ends.nulls != nullptr && ends.nulls[i] != 0;
          bands[first + i].Narrow(comparison, is_null ? std::nullopt : std::optional(ends.values[i]));
        }
      }
    }
    std::erase_if(bands, [](const Bands::Band& band) { return band.low > band.high; });
    return bands;
  }

  // Adds to `name` all that decides which rows pass. False if that may differ from query to query.
  bool Describe(uint32_t number, const IndexedTable& table, std::string& name) const {
    const Relation& relation = pipeline_.relations[number];
    const auto add = [&](std::string_view part) { name += fmt::format("{}:{}", part.size(), part); };
    const auto add_expression = [&](const sql::ExpressionPtr& expression) {
      add(sql::SerializeNode(*expression));
      return expression->IsConsistent() && !sql::ReadsClock(*expression);
    };
    add(table.name);
    add(fmt::format("{} {}", std::to_underlying(relation.join), relation.steps.size()));
    if (relation.steps.empty()) return relation.scan != nullptr;
    for (const catalog::pb::Column& column : relation.columns) add(column.SerializeAsString());
    return relation.scan != nullptr && std::ranges::all_of(relation.steps, [&](const Step& step) {
             add(step.filter ? "filter" : "match");
             if (step.filter) return add_expression(step.filter);
             return std::ranges::all_of(pipeline_.relations[step.relation].probe_keys, add_expression) &&
                    Describe(step.relation, sides_[step.relation]->table(), name);
           });
  }

  sql::kernels::Pipeline& pipeline_;
  const RunnerSetup& setup_;
  duckdb::Connection& connection_;
  Dimensions& dimensions_;
  JoinSides& sides_;
};

// A side of one row without keys, such as a scalar subquery's, gives constants to the filters, which may then be
// sieves.
void FilterByOnlyRow(uint32_t number, const JoinSide& side, sql::kernels::Pipeline& pipeline) {
  const Relation& relation = pipeline.relations[number];
  if (relation.band_value) return;
  if (!relation.probe_keys.empty() || relation.join != duckdb::JoinType::INNER || side.table().rows != 1 ||
      side.is_empty())
    return;
  const std::function<void(sql::ExpressionPtr&)> fill = [&](sql::ExpressionPtr& expression) {
    if (!sql::kernels::IsSlot(*expression)) return duckdb::ExpressionIterator::EnumerateChildren(*expression, fill);
    const auto slot = sql::kernels::Slot::Of(*expression);
    if (slot.relation != number) return;
    duckdb::Vector value(expression->return_type, 1);
    IntegerRoom room;
    ReadVector(side.table().column(slot.column), {Repeated<0>()}, 1, room, value);
    expression = duckdb::make_uniq<duckdb::BoundConstantExpression>(value.GetValue(0));
  };
  std::vector<Step>& steps = pipeline.relations[0].steps;
  std::erase_if(steps, [&](const Step& step) { return step.kind == Step::Kind::kMatch && step.relation == number; });
  for (Step& step : steps) {
    if (step.filter) fill(step.filter);
  }
}

}  // namespace

bool JoinSidesOf(sql::kernels::Pipeline& pipeline, const RunnerSetup& setup, duckdb::Connection& connection,
                 Dimensions& dimensions, JoinSides& sides) {
  Joining joining(pipeline, setup, connection, dimensions, sides);
  sides.resize(pipeline.relations.size());
  for (size_t relation = sides.size() - 1; relation > 0; --relation) {
    try {
      sides[relation] = joining.NewSide(relation);
    } catch (...) {
      setup.reads->cancel.ThrowIfCanceled();
      if (embedded::CurrentDuckDbError().code() == sqlstate::kOutOfMemory) return false;  // That path can spill.
      throw;
    }
    if (!sides[relation]) return false;
    if (pipeline.relations[relation].matches_nulls && sides[relation]->has_null_key()) return false;
    if (pipeline.relations[relation].must_be_unique && !sides[relation]->is_unique()) return false;
  }
  for (uint32_t relation = 1; relation < sides.size(); ++relation)
    FilterByOnlyRow(relation, *sides[relation], pipeline);
  return true;
}

}  // namespace varve::exec::kernels
