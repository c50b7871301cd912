#include "sql/aggregates/best_text.h"

#include <optional>
#include <ranges>

#include "sql/aggregates/arena_aggregate.h"
#include "sql/aggregates/number_order.h"

namespace varve::sql {
namespace {

using duckdb::AggregateFunction;
using duckdb::AggregateInputData;
using duckdb::BoundAggregateExpression;
using duckdb::FlatVector;
using duckdb::idx_t;
using duckdb::LogicalType;
using duckdb::string_t;
using duckdb::UnifiedVectorFormat;
using duckdb::Vector;

// An aggregate's state. It starts as zeros, and its bytes are in an arena.
struct Best {
  void Offer(int64_t offered, std::string_view text, duckdb::ArenaAllocator& arena) {
    if (!ranked.empty() && offered <= rank()) return;
    const size_t size = sizeof offered + text.size();
    char* bytes = size <= capacity ? ranked.data() : reinterpret_cast<char*>(arena.Allocate(capacity += size));
    std::memcpy(bytes, &offered, sizeof offered);
    text.copy(bytes + sizeof offered, text.size());
    ranked = {bytes, size};
  }
  void Offer(std::string_view other, duckdb::ArenaAllocator& arena) {
    if (other.size() >= sizeof(int64_t)) Offer(RankOf(other), other.substr(sizeof(int64_t)), arena);
  }

  static int64_t RankOf(std::string_view bytes) {
    int64_t rank = 0;
    bytes.copy(reinterpret_cast<char*>(&rank), sizeof rank);
    return rank;
  }
  int64_t rank() const { return RankOf(bytes()); }
  std::string_view bytes() const { return {ranked.begin(), ranked.end()}; }

  std::span<char> ranked;  // The rank, of which the highest wins, and then the text.
  size_t capacity = 0;
};

std::string_view ViewOf(const string_t& text) { return {text.GetData(), text.GetSize()}; }

template <typename Rank, bool kWantsLeast>
void Update(Vector* columns, AggregateInputData& input, idx_t, Vector& states, idx_t count) {
  UnifiedVectorFormat texts, ranks;
  columns[0].ToUnifiedFormat(count, texts);
  columns[1].ToUnifiedFormat(count, ranks);
  const std::span<Best*> bests = StatesIn<Best>(states, count);
  for (idx_t row = 0; row < count; ++row) {
    const idx_t text = texts.sel->get_index(row);
    const idx_t rank = ranks.sel->get_index(row);
    if (!texts.validity.RowIsValid(text) || !ranks.validity.RowIsValid(rank)) continue;
    const int64_t order = OrderOf(UnifiedVectorFormat::GetData<Rank>(ranks)[rank]);
    bests[row]->Offer(kWantsLeast ? ~order : order, ViewOf(UnifiedVectorFormat::GetData<string_t>(texts)[text]),
                      input.allocator);
  }
}

void Merge(Vector* columns, AggregateInputData& input, idx_t, Vector& states, idx_t count) {
  columns[0].Flatten(count);
  const std::span<Best*> bests = StatesIn<Best>(states, count);
  for (idx_t row = 0; row < count; ++row) {
    if (FlatVector::IsNull(columns[0], row)) continue;
    bests[row]->Offer(ViewOf(FlatVector::GetData<string_t>(columns[0])[row]), input.allocator);
  }
}

void Combine(Vector& sources, Vector& targets, AggregateInputData& input, idx_t count) {
  for (const auto [from, to] : std::views::zip(StatesIn<Best>(sources, count), StatesIn<Best>(targets, count))) {
    to->Offer(from->bytes(), input.allocator);
  }
}

template <size_t kSkippedBytes>
void Give(Vector& states, AggregateInputData&, Vector& result, idx_t count, idx_t offset) {
  for (const Best* best : StatesIn<Best>(states, count)) {
    const idx_t row = offset++;
    if (best->ranked.empty()) {
      FlatVector::SetNull(result, row, true);
      continue;
    }
    const std::string_view bytes = best->bytes().substr(kSkippedBytes);
    FlatVector::GetData<string_t>(result)[row] =
        duckdb::StringVector::AddStringOrBlob(result, bytes.data(), bytes.size());
  }
}

bool WantsLeast(const std::string& name) { return name == "arg_min" || name == "argmin" || name == "min_by"; }
bool WantsGreatest(const std::string& name) { return name == "arg_max" || name == "argmax" || name == "max_by"; }

// Nothing unless it is such a call.
std::optional<AggregateFunction> FirstHalfOf(const BoundAggregateExpression& call) {
  const std::string& name = call.function.name;
  std::optional<AggregateFunction> half;
  if ((!WantsLeast(name) && !WantsGreatest(name)) || call.children.size() != 2 ||
      call.return_type != LogicalType::VARCHAR || call.children[0]->return_type != LogicalType::VARCHAR) {
    return half;
  }
  const LogicalType& rank = call.children[1]->return_type;
  WithOrderedNumber(rank, [&]<typename T>(T) {
    const auto make = WantsLeast(name) ? ArenaAggregate<Best, Update<T, true>> : ArenaAggregate<Best, Update<T, false>>;
    half = make(name, {LogicalType::VARCHAR, rank}, LogicalType::BLOB, Combine, Give<0>);
  });
  return half;
}

}  // namespace

bool ChoosesText(const BoundAggregateExpression& call) { return FirstHalfOf(call).has_value(); }

duckdb::aggregate_finalize_t KeepRankWithText(BoundAggregateExpression& call) {
  // A merge that passes its results on keeps its way of updating.
  call.function = FirstHalfOf(call).value_or(call.function);
  call.function.return_type = LogicalType::BLOB;
  call.function.finalize = Give<0>;
  return Give<sizeof(int64_t)>;
}

void ChooseAmongRankedTexts(BoundAggregateExpression& call) {
  call.function = ArenaAggregate<Best, Merge>("best_of_texts", {LogicalType::BLOB}, LogicalType::VARCHAR, Combine,
                                              Give<sizeof(int64_t)>);
}

}  // namespace varve::sql
