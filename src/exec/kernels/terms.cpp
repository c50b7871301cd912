#include "exec/kernels/terms.h"

#include <duckdb/planner/expression_iterator.hpp>

#include "exec/kernels/granule.h"
#include "exec/kernels/operators.h"
#include "exec/kernels/partners.h"

namespace varve::exec::kernels {

using columns::Column;
using columns::Encoding;
using duckdb::Expression;
using duckdb::Vector;
using sql::kernels::Slot;

std::shared_ptr<const EntryRows> Scan::EntryRowsOf(uint32_t joined, size_t wanted) const {
  const std::vector<sql::ExpressionPtr>& key = pipeline.relations[joined].probe_keys;
  const IndexedTable& side = sides[joined]->table();
  if (origin == nullptr || !side.entry_rows || key.size() != 1 || !sql::kernels::IsSlot(*key[0])) return nullptr;
  const Slot slot = Slot::Of(*key[0]);
  if (slot.relation != relation || key[0]->return_type.InternalType() != duckdb::PhysicalType::VARCHAR) return nullptr;
  const Column& dictionary = column(slot.column);
  // A constant may be one that the file does not store.
  if (dictionary.encoding != Encoding::kDictionary || dictionary.max_code == 0) return nullptr;
  return side.entry_rows(
      dictionary, {origin->file, origin->row_group, pipeline.relations[relation].columns[slot.column].id()}, wanted);
}

namespace {

// The epochs of a column's codes.
constexpr uint64_t kOfGranules = 1;
constexpr uint64_t kOfValues = 2;
constexpr uint64_t kOfRows = 3;
constexpr uint64_t kOfFirstUnit = 4;

class ColumnTerm : public Term {
 public:
  ColumnTerm(Terms& terms, const Expression& expression) : Term(terms, expression), slot_(Slot::Of(expression)) {}

  const int64_t* Nulls(const Batch& batch) override {
    return ReadNulls(column(), terms_.RowsOf(slot_.relation, batch), batch.size, nulls_);
  }

 private:
  const Column& column() const { return terms_.scan().ColumnAt(slot_); }

  std::optional<Integers> ComputeIntegers(const Batch& batch) override {
    const Column& values = column();
    if (values.encoding != Encoding::kOffsets && !IsReal(type())) return std::nullopt;
    return ReadIntegers(values, terms_.RowsOf(slot_.relation, batch), batch.size, room_);
  }

  Vector* ComputeVector(const Batch& batch) override {
    Vector& out = vector_room_.Fresh(type());
    ReadVector(column(), terms_.RowsOf(slot_.relation, batch), batch.size, room_, out);
    return &out;
  }

  const Slot slot_;
  Buffer nulls_;
};

// `key IN (side)`
class MarkTerm : public Term {
 public:
  using Term::Term;

 private:
  std::optional<Integers> ComputeIntegers(const Batch& batch) override {
    const uint32_t relation = Slot::Of(expression_).relation;
    const JoinSide& side = *terms_.scan().sides[relation];
    if (side.is_empty()) return Integers{Repeated<0>(), nullptr, 0, 1};
    const int64_t* missing = terms_.RowsOf(relation, batch).nulls;
    if (missing == nullptr) return Integers{Repeated<1>(), nullptr, 0, 1};
    simd::Apply(simd::Operation::kAndNot, Repeated<1>(), missing, batch.size, room_.values.get());
    Term& key = terms_.Get(*terms_.scan().pipeline.relations[relation].probe_keys[0]);
    return Integers{room_.values.get(), side.has_null_key() ? missing : key.Nulls(batch), 0, 1};
  }
};

// DuckDB evaluates the expression once for each value of its one column.
class MemoTerm : public Term {
 public:
  MemoTerm(Terms& terms, const Expression& expression) : Term(terms, expression), memo_(terms, expression, 1) {}

 protected:
  std::optional<Integers> ComputeIntegers(const Batch& batch) override {
    const int64_t* ids = FitsIntegers(type()) ? Ids(batch) : nullptr;
    if (ids == nullptr) return std::nullopt;
    return results_.IntegersOf(ids, batch.size, room_.values, room_.nulls);
  }

 private:
  static constexpr size_t kMaxResultBytes = 16 << 20;

  const int64_t* Ids(const Batch& batch) {
    if (results_.bytes() > kMaxResultBytes) return nullptr;
    return memo_.Get(batch, [&](Terms& terms, const Batch& missed, int64_t* ids) {
      results_.Assign(terms.Get(expression_).AsKeys(missed), missed.size, ids);
    });
  }

  Vector* ComputeVector(const Batch& batch) override {
    const int64_t* ids = FitsIntegers(type()) ? nullptr : Ids(batch);
    if (ids == nullptr) return nullptr;
    Vector& out = vector_room_.Fresh(type());
    results_.Decode(ids, batch.size, out);
    return &out;
  }

  ColumnMemo memo_;
  ValueIds results_;
};

// `column LIKE '%needle%'`. If the batch's strings lie close together in the column, it searches them in one pass.
class ContainsTerm : public MemoTerm {
 public:
  static bool Fits(const Expression& expression) {
    if (expression.GetExpressionClass() != duckdb::ExpressionClass::BOUND_FUNCTION) return false;
    const auto& call = expression.Cast<duckdb::BoundFunctionExpression>();
    if (call.function.name != "contains" || !sql::kernels::IsSlot(*call.children[0])) return false;
    if (call.children[1]->GetExpressionClass() != duckdb::ExpressionClass::BOUND_CONSTANT) return false;
    const duckdb::Value& needle = call.children[1]->Cast<duckdb::BoundConstantExpression>().value;
    return needle.type() == duckdb::LogicalType::VARCHAR && !needle.IsNull() &&
           !duckdb::StringValue::Get(needle).empty();
  }

  using MemoTerm::MemoTerm;

 private:
  static constexpr size_t kMaxStringsPerRow = 8;

  std::optional<Integers> ComputeIntegers(const Batch& batch) override {
    if (std::optional<Integers> remembered = MemoTerm::ComputeIntegers(batch)) return remembered;
    const auto& operands = expression_.Cast<duckdb::BoundFunctionExpression>().children;
    const Slot slot = Slot::Of(*operands[0]);
    const Column& column = terms_.scan().ColumnAt(slot);
    Integers strings = terms_.RowsOf(slot.relation, batch);
    if (column.has_codes()) {
      strings = ReadCodes(column, strings, batch.size, room_);
    } else {
      strings.nulls = ReadNulls(column, strings, batch.size, room_.nulls);
    }
    const simd::Bounds bounds = simd::FindBounds(strings.values, batch.size);
    const size_t span = bounds.max - bounds.min + 1;
    if (span > kMaxStringsPerRow * batch.size) return std::nullopt;
    found_.resize(span + simd::kPadding);
    const std::string& needle = duckdb::StringValue::Get(operands[1]->Cast<duckdb::BoundConstantExpression>().value);
    simd::FindInStrings(column.strings.bytes, column.strings.offsets + bounds.min, span, needle, found_.data());
    simd::Scale(strings.values, 1, -bounds.min, batch.size, places_.get());
    simd::LookUp(found_.data(), span, places_.get(), batch.size, room_.values.get());
    return Integers{room_.values.get(), strings.nulls, 0, 1};
  }

  std::vector<int64_t> found_;
  Buffer places_;
};

// Arithmetic on floating-point numbers costs less than looking its result up.
bool IsWorthRemembering(const Expression& expression) {
  const std::vector<Slot> slots = sql::kernels::SlotsOf(expression);
  return slots.size() == 1 && slots[0].column != Slot::kMark && !expression.return_type.IsNested() &&
         !expression.return_type.IsFloating();
}

// For a CASE that chooses among constants, the same with a number for each. Null for anything else.
sql::ExpressionPtr BranchNumber(const Expression& expression) {
  if (expression.GetExpressionClass() != duckdb::ExpressionClass::BOUND_CASE) return nullptr;
  sql::ExpressionPtr copy = expression.Copy();
  auto& choice = copy->Cast<duckdb::BoundCaseExpression>();
  choice.return_type = duckdb::LogicalType::BIGINT;
  std::vector<sql::ExpressionPtr*> results = {&choice.else_expr};
  for (duckdb::BoundCaseCheck& check : choice.case_checks) results.push_back(&check.then_expr);
  for (const auto [number, result] : std::views::enumerate(results)) {
    if (!sql::kernels::SlotsOf(**result).empty()) return nullptr;
    *result = duckdb::make_uniq<duckdb::BoundConstantExpression>(duckdb::Value::BIGINT(number));
  }
  return copy;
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

std::unique_ptr<Term> NewTerm(Terms& terms, const Expression& expression) {
  if (sql::kernels::IsSlot(expression)) {
    if (Slot::Of(expression).column == Slot::kMark) return std::make_unique<MarkTerm>(terms, expression);
    return std::make_unique<ColumnTerm>(terms, expression);
  }
  if (std::unique_ptr<Term> term = NewOperatorTerm(terms, expression)) return term;
  if (ContainsTerm::Fits(expression)) return std::make_unique<ContainsTerm>(terms, expression);
  if (terms.memoizes() && IsWorthRemembering(expression)) return std::make_unique<MemoTerm>(terms, expression);
  return std::make_unique<Term>(terms, expression);
}

}  // namespace

Terms::Terms(const Scan& scan, bool memoizes)
    : scan_(scan), memoizes_(memoizes), partners_(scan.pipeline.relations.size()) {}

Terms::~Terms() = default;

Term& Terms::Get(const Expression& expression) {
  if (const auto known = by_address_.find(&expression); known != by_address_.end()) return *known->second;
  for (const auto& [known, term] : terms_) {
    if (known->Equals(expression)) return *(by_address_[&expression] = term.get());
  }
  std::unique_ptr<Term> term = NewTerm(*this, expression);
  return *terms_.emplace_back(&expression, std::move(term)).second;
}

const Integers& Terms::RowsOf(uint32_t relation, const Batch& batch) {
  if (!partners_[relation]) partners_[relation] = std::make_unique<Partners>(*this, relation);
  return partners_[relation]->Get(batch);
}

ColumnMemo::ColumnMemo(Terms& terms, const Expression& expression, uint64_t entries_per_row)
    : terms_(terms), memo_(entries_per_row), misses_(terms.scan(), false) {
  if (!terms.memoizes()) return;
  if (sql::ExpressionPtr number = BranchNumber(expression)) {
    branch_ = &terms.Get(terms.Keep(std::move(number)));
    return;
  }
  const std::vector<Slot> slots = sql::kernels::SlotsOf(expression);
  if (slots.size() != 1 || slots[0].column == Slot::kMark) return;
  slot_ = slots[0];
  const Granule granule = GranuleOf(terms.scan().context, expression);
  granule_ = granule.micros;
  granule_from_ = granule.from;
}

std::optional<Codes> ColumnMemo::CodesOf(const Batch& batch) {
  // Codes that are forgotten with each unit must be few to repay it.
  constexpr uint64_t kMaxStepsInUnit = 4096;
  constexpr int64_t kMaxDivided = int64_t{1} << 51;

  if (branch_ != nullptr) return Codes{*branch_->AsIntegers(batch)};
  if (!slot_) return std::nullopt;
  const Scan& scan = terms_.scan();
  const Column& column = scan.ColumnAt(*slot_);
  const bool is_joined = slot_->relation != scan.relation;
  const auto rows = [&]() -> const Integers& { return terms_.RowsOf(slot_->relation, batch); };
  if (column.encoding == Encoding::kPlain) {
    if (!is_joined || !memo_.Accepts(0, column.rows, batch.size)) return std::nullopt;
    return Codes{rows(), kOfRows};
  }
  if (column.encoding == Encoding::kOffsets && granule_ > 1 && column.min() >= granule_from_ &&
      column.max() < 2 * kMaxDivided && column.max() - column.min() < kMaxDivided) {
    const auto floor = [&](int64_t value) { return value / granule_ - (value % granule_ < 0 ? 1 : 0); };
    if (!memo_.Accepts(floor(column.min()), floor(column.max()), batch.size)) return std::nullopt;
    const int64_t first = floor(column.min());
    const Integers& at = rows();
    const simd::Bounds near = is_joined ? simd::Bounds{column.min(), column.max()} : ZoneBounds(column, at, batch.size);
    if (floor(near.min) == floor(near.max)) {
      const int64_t* same = room_.values.Fill(floor(near.min), batch.size);
      return Codes{{same, ReadNulls(column, at, batch.size, room_.nulls), first, floor(column.max())}, kOfGranules};
    }
    const Integers values = ReadIntegers(column, at, batch.size, room_);
    simd::Divide(values.values, first * granule_, granule_, first, batch.size, room_.values.get());
    return Codes{{room_.values.get(), values.nulls, first, floor(values.max)}, kOfGranules};
  }
  if (column.encoding == Encoding::kOffsets && column.step == 1) {
    if (!memo_.Accepts(column.min(), column.max(), batch.size)) return std::nullopt;
    return Codes{ReadIntegers(column, rows(), batch.size, room_), kOfValues};
  }
  const bool too_many = column.encoding == Encoding::kOffsets && !is_joined && column.max_code > kMaxStepsInUnit;
  if (too_many || column.max_code > INT32_MAX || !memo_.Accepts(0, static_cast<int64_t>(column.max_code), batch.size)) {
    return std::nullopt;
  }
  return Codes{ReadCodes(column, rows(), batch.size, room_), is_joined ? 0 : kOfFirstUnit + scan.unit};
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
