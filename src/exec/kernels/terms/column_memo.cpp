#include "exec/kernels/terms/column_memo.h"

#include <duckdb/planner/expression/list.hpp>

#include "exec/kernels/terms/calculator.h"
#include "exec/kernels/terms/granule.h"
#include "exec/kernels/terms/text_part.h"

namespace varve::exec::kernels {
namespace {

using columns::Column;
using columns::Encoding;
using duckdb::Expression;
using sql::kernels::Slot;

// The epochs of a column's codes.
constexpr uint64_t kOfGranules = 1;
constexpr uint64_t kOfValues = 2;
constexpr uint64_t kOfRows = 3;
constexpr uint64_t kOfFirstMeaning = 4;

// Codes that may be forgotten with each unit must be few to repay it.
constexpr uint64_t kMaxStepsInUnit = 4096;
constexpr int64_t kMaxCombinations = 1 << 15;
constexpr size_t kMaxCauses = 6;
constexpr size_t kMaxComparedBytes = 128 << 10;
constexpr int64_t kMaxDigit = int64_t{1} << 51;
// Finding the entries of one beginning costs about as much as cutting this many.
constexpr uint32_t kEntriesPerBeginning = 32;

bool IsCase(const Expression& expression) {
  return expression.GetExpressionClass() == duckdb::ExpressionClass::BOUND_CASE;
}

// Puts a number in place of each result of a CASE, and moves those to `results`.
void NumberBranches(sql::ExpressionPtr& expression, sql::Expressions& results) {
  if (!IsCase(*expression)) {
    const auto number = static_cast<int64_t>(results.size());
    results.push_back(
        std::exchange(expression, duckdb::make_uniq<duckdb::BoundConstantExpression>(duckdb::Value::BIGINT(number))));
    return;
  }
  auto& choice = expression->Cast<duckdb::BoundCaseExpression>();
  choice.return_type = duckdb::LogicalType::BIGINT;
  for (duckdb::BoundCaseCheck& check : choice.case_checks) NumberBranches(check.then_expr, results);
  NumberBranches(choice.else_expr, results);
}

// Encloses the values of ascending rows without reading them.
simd::Bounds ZoneBounds(const Column& column, const Integers& rows, size_t count) {
  if (column.zones.empty()) return {column.min(), column.max()};
  uint64_t min = column.max_code;
  uint64_t max = 0;
  const size_t last = rows.values[count - 1] / columns::kZoneRows;
  for (size_t zone = rows.values[0] / columns::kZoneRows; zone <= last; ++zone) {
    min = std::min(min, column.zones[zone].min_code);
    max = std::max(max, column.zones[zone].max_code);
  }
  return {column.ValueOf(min), column.ValueOf(std::max(min, max))};
}

template <typename T>
void Append(std::string& bytes, const T* items, size_t count) {
  bytes.append(reinterpret_cast<const char*>(items), count * sizeof(T));
}

}  // namespace

const Expression* RoundedNumberIn(const Expression& expression) {
  if (expression.GetExpressionClass() == duckdb::ExpressionClass::BOUND_CAST) {
    const Expression& operand = *expression.Cast<duckdb::BoundCastExpression>().child;
    // In PostgreSQL's dialect, date_part and floor(n / 10) come to this.
    const bool is_whole = expression.return_type.IsFloating() && operand.return_type.IsIntegral() && AsCall(operand);
    return is_whole ? &expression : RoundedNumberIn(operand);
  }
  const duckdb::BoundFunctionExpression* call = AsCall(expression);
  if (call == nullptr) return nullptr;
  const bool rounds =
      std::ranges::contains(std::array{"floor", "ceil", "ceiling", "round", "trunc"}, call->function.name);
  if (rounds && call->children.size() == 1 && call->return_type.IsFloating()) return call;
  auto varying = call->children | std::views::filter([](const auto& argument) { return !argument->IsFoldable(); });
  return std::ranges::distance(varying) == 1 ? RoundedNumberIn(*varying.front()) : nullptr;
}

uint64_t Meanings::Of(const Column& column, uint64_t unit) {
  if (std::exchange(unit_, unit) == unit) return changes_;
  const columns::Strings& strings = column.strings;
  const size_t text = strings.count != 0 ? strings.offsets[strings.count] : 0;
  next_.clear();
  if (text + strings.count * sizeof(uint32_t) <= kMaxComparedBytes) {
    const std::array<uint64_t, 4> form = {static_cast<uint64_t>(column.base), column.step, column.max_code,
                                          strings.count};
    Append(next_, form.data(), form.size());
    if (strings.count != 0) Append(next_, strings.offsets, strings.count + 1);
    if (text != 0) Append(next_, strings.bytes, text);
  }
  if (next_.empty() || next_ != last_) ++changes_;
  last_.swap(next_);
  return changes_;
}

// A column, the number of a branch, or a rounded floating-point number.
class ColumnMemo::Cause {
 public:
  using Accepts = absl::FunctionRef<bool(int64_t min, int64_t max)>;

  Cause(Terms& terms, const Expression& number)
      : terms_(terms), number_(&terms.Get(number)), is_real_(number.return_type.IsFloating()) {}
  Cause(Terms& terms, Slot slot, Granule granule, std::optional<TextPart> beginning)
      : terms_(terms), slot_(slot), granule_(granule), beginning_(std::move(beginning)) {}

  std::optional<Codes> CodesOf(const Batch& batch, Accepts accepts) {
    if (number_ != nullptr) return Numbers(batch, accepts);
    const Scan& scan = terms_.scan();
    const Column& column = scan.ColumnAt(slot_);
    if (column.encoding == Encoding::kPlain) {
      if (!is_joined() || !accepts(0, column.rows)) return std::nullopt;
      return Codes{Rows(batch), kOfRows};
    }
    if (granule_.micros > 1 && granule_.Covers(column)) return Granules(column, batch, accepts);
    if (column.encoding == Encoding::kOffsets && column.step == 1) {
      if (!accepts(column.min(), column.max())) return std::nullopt;
      return Codes{ReadIntegers(column, Rows(batch), batch.size, room_), kOfValues};
    }
    const uint64_t epoch = is_joined() ? 0 : kOfFirstMeaning + meanings_.Of(column, scan.unit);
    const bool is_cut = beginning_ && !is_joined() && NumberBeginnings(column.strings, epoch);
    const uint64_t last = is_cut ? beginnings_[column.max_code] : column.max_code;
    const bool too_many = column.encoding == Encoding::kOffsets && !is_joined() && last > kMaxStepsInUnit;
    if (too_many || last > INT32_MAX || !accepts(0, static_cast<int64_t>(last))) return std::nullopt;
    Integers codes = ReadCodes(column, Rows(batch), batch.size, room_);
    if (is_cut) {
      simd::LookUp(beginnings_.data(), column.max_code + 1, 0, codes.values, batch.size, cut_.get());
      codes = {cut_.get(), codes.nulls, 0, static_cast<int64_t>(last)};
    }
    return Codes{codes, epoch};
  }

 private:
  bool is_joined() const { return slot_.relation != terms_.scan().relation; }
  const Integers& Rows(const Batch& batch) { return terms_.RowsOf(slot_.relation, batch); }

  std::optional<Codes> Numbers(const Batch& batch, Accepts accepts) {
    Integers numbers = *number_->AsIntegers(batch);
    if (!is_real_) return Codes{numbers};
    if (numbers.nulls != nullptr) {
      simd::Apply(simd::Operation::kAndNot, numbers.values, numbers.nulls, batch.size, room_.values.get());
      numbers.values = room_.values.get();
    }
    // The sign is kept apart, for -0.
    Calculator& c = calculator_;
    c.Start(batch.size);
    Integers codes =
        c.Add(c.Scale(c.ToInteger(numbers), 2), c.Compare(simd::Operation::kLess, numbers, {Repeated<0>()}));
    codes.nulls = numbers.nulls;
    return !c.failed() && accepts(codes.min, codes.max) ? std::optional(Codes{codes}) : std::nullopt;
  }

  std::optional<Codes> Granules(const Column& column, const Batch& batch, Accepts accepts) {
    const int64_t micros = granule_.micros;
    const int64_t first = granule_.Of(column.min());
    const int64_t last = granule_.Of(column.max());
    if (!accepts(first, last)) return std::nullopt;
    const Integers& at = Rows(batch);
    const simd::Bounds near =
        is_joined() ? simd::Bounds{column.min(), column.max()} : ZoneBounds(column, at, batch.size);
    if (granule_.Of(near.min) == granule_.Of(near.max)) {
      const int64_t* same = room_.values.Fill(granule_.Of(near.min), batch.size);
      return Codes{{same, ReadNulls(column, at, batch.size, room_.nulls), first, last}, kOfGranules};
    }
    const Integers values = ReadIntegers(column, at, batch.size, room_);
    simd::Divide(values.values, first * micros, micros, first, batch.size, room_.values.get());
    return Codes{{room_.values.get(), values.nulls, first, last}, kOfGranules};
  }

  // Entries with the same beginning are neighbours in a sorted dictionary. False if they are few.
  bool NumberBeginnings(const columns::Strings& dictionary, uint64_t epoch) {
    if (std::exchange(beginnings_epoch_, epoch) == epoch) return !beginnings_.empty();
    beginnings_.clear();
    for (int32_t number = 0; beginnings_.size() < dictionary.count; ++number) {
      if (std::cmp_greater_equal(number, dictionary.count / kEntriesPerBeginning)) {
        beginnings_.clear();
        return false;
      }
      const std::optional<std::string_view> prefix = beginning_->DecidingPrefix(dictionary[beginnings_.size()]);
      const auto later = std::views::iota(static_cast<uint32_t>(beginnings_.size()) + 1, dictionary.count);
      const auto is_alike = [&](uint32_t code) { return prefix && dictionary[code].starts_with(*prefix); };
      beginnings_.resize(beginnings_.size() + 1 + (std::ranges::partition_point(later, is_alike) - later.begin()),
                         number);
    }
    beginnings_.resize(dictionary.count + simd::kPadding);
    return true;
  }

  Terms& terms_;
  Term* const number_ = nullptr;
  const bool is_real_ = false;
  Calculator calculator_;
  const Slot slot_;
  const Granule granule_;
  const std::optional<TextPart> beginning_;
  Meanings meanings_;
  std::vector<int32_t> beginnings_;  // By entry.
  uint64_t beginnings_epoch_ = 0;
  IntegerRoom room_;
  Buffer cut_;
};

ColumnMemo::ColumnMemo(Terms& terms, const Expression& expression, uint64_t entries_per_row)
    : memo_(entries_per_row), misses_(terms.scan(), false) {
  if (!terms.memoizes()) return;
  std::vector<Slot> slots = sql::kernels::SlotsOf(expression);
  if (const Expression* rounded = RoundedNumberIn(expression)) {
    causes_.push_back(std::make_unique<Cause>(terms, *rounded));
    return;
  }
  if (IsCase(expression)) {
    sql::ExpressionPtr number = expression.Copy();
    sql::Expressions results;
    NumberBranches(number, results);
    std::vector<Slot> read;
    for (const sql::ExpressionPtr& result : results) {
      for (const Slot slot : sql::kernels::SlotsOf(*result)) {
        if (!std::ranges::contains(read, slot)) read.push_back(slot);
      }
    }
    if (read.size() < slots.size()) {
      causes_.push_back(std::make_unique<Cause>(terms, terms.Keep(std::move(number))));
      slots = std::move(read);
    }
  }
  if (slots.size() > kMaxCauses || std::ranges::contains(slots, Slot::kMark, &Slot::column)) {
    causes_.clear();
    return;
  }
  for (const Slot slot : slots) {
    causes_.push_back(std::make_unique<Cause>(terms, slot, GranuleOf(terms.scan().context, expression, slot),
                                              TextPart::BeginningIn(expression, slot)));
  }
}

ColumnMemo::~ColumnMemo() = default;

std::optional<Codes> ColumnMemo::CodesOf(const Batch& batch) {
  if (causes_.size() != 1) return causes_.empty() ? std::nullopt : Combine(batch);
  return causes_[0]->CodesOf(batch, [&](int64_t min, int64_t max) { return memo_.Accepts(min, max, batch.size); });
}

// Each cause is a digit, whose 0 stands for NULL.
std::optional<Codes> ColumnMemo::Combine(const Batch& batch) {
  const uint64_t unit = misses_.scan().unit;
  if (crowded_unit_ == unit) return std::nullopt;
  int64_t combinations = 1;
  const auto fits = [&](int64_t min, int64_t max) {
    return (static_cast<__int128>(max) - min + 2) * combinations <= kMaxCombinations && min > -kMaxDigit &&
           max < kMaxDigit;
  };
  int64_t* combined = combined_.Fill(0, batch.size);
  int64_t* digits = scratch_.get();
  next_layout_.clear();
  for (const std::unique_ptr<Cause>& cause : causes_) {
    const std::optional<Codes> codes = cause->CodesOf(batch, fits);
    if (!codes || !fits(codes->integers.min, codes->integers.max)) {
      crowded_unit_ = unit;
      return std::nullopt;
    }
    const Integers& values = codes->integers;
    simd::Scale(values.values, 1, 1 - values.min, batch.size, digits);
    if (values.nulls != nullptr) simd::Apply(simd::Operation::kAndNot, digits, values.nulls, batch.size, digits);
    simd::Scale(combined, values.max - values.min + 2, 0, batch.size, combined);
    simd::Apply(simd::Operation::kAdd, combined, digits, batch.size, combined);
    combinations *= values.max - values.min + 2;
    next_layout_.insert(next_layout_.end(), {static_cast<int64_t>(codes->epoch), values.min, values.max});
  }
  if (next_layout_ != layout_) ++layouts_;
  layout_.swap(next_layout_);
  return Codes{{combined, nullptr, 0, combinations - 1}, layouts_};
}

const int64_t* ColumnMemo::Get(const Batch& batch, Compute compute) {
  const std::optional<Codes> codes = CodesOf(batch);
  if (!codes) return nullptr;
  return memo_.Get(*codes, batch.size, [&](const int64_t* positions, size_t count, int64_t* results) {
    missed_.Take(batch, positions, count);
    compute(misses_, missed_, results);
  });
}

}  // namespace varve::exec::kernels
