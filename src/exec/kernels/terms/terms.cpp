#include "exec/kernels/terms/terms.h"

#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/planner/expression_iterator.hpp>

#include "exec/kernels/terms/calculator.h"
#include "exec/kernels/terms/column_memo.h"
#include "exec/kernels/terms/granule.h"
#include "exec/kernels/terms/in_list.h"
#include "exec/kernels/terms/operators.h"
#include "exec/kernels/terms/partners.h"
#include "exec/kernels/terms/text_capture.h"
#include "exec/kernels/terms/text_part.h"
#include "exec/kernels/terms/text_pattern.h"
#include "exec/kernels/terms/text_search.h"
#include "exec/kernels/terms/time_functions.h"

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
  if (slot.relation != relation || sql::kernels::IsNarrowInteger(key[0]->return_type)) return nullptr;
  const Column& dictionary = column(slot.column);
  // A constant may be one that the file does not store.
  if (dictionary.encoding != Encoding::kDictionary || dictionary.max_code == 0) return nullptr;
  return side.entry_rows(dictionary, *origin, pipeline.relations[relation].columns[slot.column].id(), wanted);
}

bool Scan::HasOwnKey(uint32_t joined) const {
  const std::vector<sql::ExpressionPtr>& key = pipeline.relations[joined].probe_keys;
  const std::vector<catalog::pb::Column>& stored = pipeline.relations[relation].columns;
  return !key.empty() && !stored.empty() && std::ranges::all_of(key, [&](const sql::ExpressionPtr& part) {
    return sql::kernels::IsSlot(*part) && Slot::Of(*part).relation == relation &&
           stored[Slot::Of(*part).column].id() < catalog::kLoadedVersionColumn;
  });
}

std::optional<Column> Scan::PartnersOf(uint32_t joined, size_t wanted) const {
  // Fewer codes are looked up once each, and so are those of a dictionary that many rows share.
  constexpr uint64_t kLeastCodes = 4096;
  constexpr uint64_t kMostRowsPerEntry = 8;

  const IndexedTable& side = sides[joined]->table();
  if (origin == nullptr || !side.partner_rows || side.index->is_dense() || !HasOwnKey(joined)) return std::nullopt;
  const std::vector<sql::ExpressionPtr>& probe = pipeline.relations[joined].probe_keys;
  UnitKey key{.origin = *origin, .rows = rows};
  for (const sql::ExpressionPtr& part : probe) {
    const Slot slot = Slot::Of(*part);
    key.parts.push_back({&pipeline.relations[relation].columns[slot.column], &column(slot.column), &part->return_type});
  }
  const Column& first = *key.parts[0].values;
  const bool repeats =
      first.encoding == Encoding::kDictionary && first.max_code * kMostRowsPerEntry < origin->part.group_rows;
  if (probe.size() == 1 && first.has_codes() && (first.max_code < kLeastCodes || repeats)) return std::nullopt;
  return side.partner_rows(key, wanted);
}

namespace {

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
    if (values.encoding != Encoding::kOffsets && !type().IsFloating()) return std::nullopt;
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
    const sql::kernels::Relation& joined = terms_.scan().pipeline.relations[relation];
    if (joined.matches_nulls) return Integers{room_.values.get(), nullptr, 0, 1};
    Term& key = terms_.Get(*joined.probe_keys[0]);
    return Integers{room_.values.get(), side.has_null_key() ? missing : key.Nulls(batch), 0, 1};
  }
};

// DuckDB evaluates the expression once for each combination of its causes.
class MemoTerm : public Term {
 public:
  MemoTerm(Terms& terms, const Expression& expression) : Term(terms, expression), memo_(terms, expression, 1) {}

 protected:
  std::optional<Integers> ComputeIntegers(const Batch& batch) override {
    const int64_t* ids = FitsIntegers(type()) ? Ids(batch) : nullptr;
    if (ids == nullptr) return std::nullopt;
    return results_.IntegersOf(ids, batch.size, room_.values, room_.nulls);
  }

  Vector* ComputeVector(const Batch& batch) override {
    const int64_t* ids = FitsIntegers(type()) ? nullptr : Ids(batch);
    if (ids == nullptr) return nullptr;
    Vector& out = vector_room_.Fresh(type());
    results_.Decode(ids, batch.size, out);
    return &out;
  }

 private:
  static constexpr size_t kMaxResultBytes = 16 << 20;

  const int64_t* Ids(const Batch& batch) {
    if (results_.bytes() > kMaxResultBytes) return nullptr;
    return memo_.Get(batch, [&](Terms& terms, const Batch& missed, int64_t* ids) {
      results_.Assign(terms.Get(expression_).AsKeys(missed), missed.size, ids);
    });
  }

  ColumnMemo memo_;
  ValueIds results_;
};

// Which of a column's strings each row has.
Integers StringsOf(const Column& column, Integers rows, size_t count, IntegerRoom& room) {
  if (column.has_codes()) return ReadCodes(column, rows, count, room);
  rows.nulls = ReadNulls(column, rows, count, room.nulls);
  return rows;
}

// Searches the batch's strings in one pass: where they are if they lie close together, and else in a copy.
class PatternTerm : public MemoTerm {
 public:
  PatternTerm(Terms& terms, const Expression& expression, TextPattern pattern)
      : MemoTerm(terms, expression), pattern_(std::move(pattern)) {}

 private:
  static constexpr size_t kMaxStringsPerRow = 4;

  std::optional<Integers> ComputeIntegers(const Batch& batch) override {
    if (std::optional<Integers> remembered = MemoTerm::ComputeIntegers(batch)) return remembered;
    const Column& column = terms_.scan().ColumnAt(pattern_.slot());
    const Integers strings = StringsOf(column, terms_.RowsOf(pattern_.slot().relation, batch), batch.size, room_);
    const simd::Bounds bounds = simd::FindBounds(strings.values, batch.size);
    const auto span = static_cast<uint32_t>(bounds.max - bounds.min + 1);
    if (span > kMaxStringsPerRow * batch.size) {
      if (!pattern_.Match(Copy(column.strings, strings.values, batch.size), room_.values.get())) return std::nullopt;
    } else {
      found_.resize(span + simd::kPadding);
      if (!pattern_.Match({span, column.strings.offsets + bounds.min, column.strings.bytes}, found_.data()))
        return std::nullopt;
      simd::Scale(strings.values, 1, -bounds.min, batch.size, places_.get());
      simd::LookUp(found_.data(), span, places_.get(), batch.size, room_.values.get());
    }
    return Integers{room_.values.get(), strings.nulls, 0, 1};
  }

  columns::Strings Copy(const columns::Strings& from, const int64_t* indexes, size_t count) {
    PrefetchStrings(from, indexes, count);
    bytes_.clear();
    offsets_.assign(1, 0);
    for (size_t i = 0; i < count; ++i)
      offsets_.push_back(duckdb::NumericCast<uint32_t>((bytes_ += from[indexes[i]]).size()));
    bytes_.append(columns::kSlackBytes, 0);
    return {static_cast<uint32_t>(count), offsets_.data(), bytes_.data()};
  }

  const TextPattern pattern_;
  std::vector<int64_t> found_;
  Buffer places_;
  std::string bytes_;
  std::vector<uint32_t> offsets_;
};

class PartTerm : public MemoTerm {
 public:
  PartTerm(Terms& terms, const Expression& expression, TextPart part)
      : MemoTerm(terms, expression), part_(std::move(part)) {}

 private:
  Vector* ComputeVector(const Batch& batch) override {
    if (Vector* remembered = MemoTerm::ComputeVector(batch)) return remembered;
    const Column& column = terms_.scan().ColumnAt(part_.slot());
    const Integers strings = StringsOf(column, terms_.RowsOf(part_.slot().relation, batch), batch.size, room_);
    Vector& out = vector_room_.Fresh(type());
    part_.Cut(column.strings, strings.values, batch.size, out);
    if (part_.keeps_nulls()) {
      SetNulls(strings.nulls, batch.size, out);
    } else if (strings.nulls != nullptr) {
      for (size_t i = 0; i < batch.size; ++i) {
        if (strings.nulls[i] != 0) duckdb::FlatVector::GetData<duckdb::string_t>(out)[i] = "";
      }
    }
    return &out;
  }

  const TextPart part_;
};

class CaptureTerm : public MemoTerm {
 public:
  CaptureTerm(Terms& terms, const Expression& expression, TextCapture capture)
      : MemoTerm(terms, expression),
        capture_(std::move(capture)),
        call_(expression.Copy()),
        rest_(terms.scan().context) {
    call_->Cast<duckdb::BoundFunctionExpression>().children[0] =
        duckdb::make_uniq<duckdb::BoundReferenceExpression>(duckdb::LogicalType::VARCHAR, 0);
    rest_.AddExpression(*call_);
    undecided_.Initialize(terms.scan().context, {duckdb::LogicalType::VARCHAR}, kBatchRows);
  }

 private:
  Vector* ComputeVector(const Batch& batch) override {
    if (Vector* remembered = MemoTerm::ComputeVector(batch)) return remembered;
    const Column& column = terms_.scan().ColumnAt(capture_.slot());
    const Integers strings = StringsOf(column, terms_.RowsOf(capture_.slot().relation, batch), batch.size, room_);
    Vector& out = vector_room_.Fresh(type());
    auto* results = duckdb::FlatVector::GetData<duckdb::string_t>(out);
    int64_t* positions = positions_.get();
    size_t left = 0;
    PrefetchStrings(column.strings, strings.values, batch.size);
    for (size_t i = 0; i < batch.size; ++i) {
      results[i] = "";
      if (strings.nulls != nullptr && strings.nulls[i] != 0) continue;
      const std::string_view text = column.strings[strings.values[i]];
      if (const std::optional<std::string_view> captured = capture_.Of(text)) {
        SetString(*captured, results[i]);
      } else {
        SetString(text, duckdb::FlatVector::GetData<duckdb::string_t>(undecided_.data[0])[left]);
        positions[left++] = static_cast<int64_t>(i);
      }
    }
    SetNulls(strings.nulls, batch.size, out);
    if (left != 0) CallFunction(left, out);
    return &out;
  }

  void CallFunction(size_t count, Vector& out) {
    undecided_.SetCardinality(count);
    Vector& results = rest_room_.Fresh(type());
    rest_.ExecuteExpression(undecided_, results);
    results.Flatten(count);
    for (size_t i = 0; i < count; ++i) {
      if (duckdb::FlatVector::IsNull(results, i)) {
        duckdb::FlatVector::SetNull(out, positions_.get()[i], true);
      } else {
        duckdb::FlatVector::GetData<duckdb::string_t>(out)[positions_.get()[i]] =
            duckdb::StringVector::AddString(out, duckdb::FlatVector::GetData<duckdb::string_t>(results)[i]);
      }
    }
  }

  const TextCapture capture_;
  const sql::ExpressionPtr call_;
  duckdb::ExpressionExecutor rest_;  // For the texts that `capture_` leaves undecided.
  duckdb::DataChunk undecided_;
  VectorRoom rest_room_;
  Buffer positions_;
};

// A text's bytes follow from its offsets, and its characters are counted a vector at a time.
class LengthTerm : public MemoTerm {
 public:
  static bool Suits(const Expression& expression) {
    constexpr std::array<std::string_view, 5> kNames = {"strlen", "length", "len", "char_length", "character_length"};
    const duckdb::BoundFunctionExpression* call = AsCall(expression);
    return call != nullptr && std::ranges::contains(kNames, call->function.name) && call->children.size() == 1 &&
           sql::kernels::IsSlot(*call->children[0]) && IsPlainText(call->children[0]->return_type);
  }

  LengthTerm(Terms& terms, const Expression& expression)
      : MemoTerm(terms, expression),
        slot_(Slot::Of(*AsCall(expression)->children[0])),
        counts_bytes_(AsCall(expression)->function.name == "strlen") {}

 private:
  std::optional<Integers> ComputeIntegers(const Batch& batch) override {
    if (auto remembered = counts_bytes_ ? std::nullopt : MemoTerm::ComputeIntegers(batch)) return remembered;
    const Column& column = terms_.scan().ColumnAt(slot_);
    const columns::Strings& all = column.strings;
    const Integers strings = StringsOf(column, terms_.RowsOf(slot_.relation, batch), batch.size, room_);
    int64_t* lengths = lengths_.get();
    if (counts_bytes_) {
      for (size_t i = 0; i < batch.size; ++i) lengths[i] = std::ssize(all[strings.values[i]]);
    } else {
      PrefetchStrings(all, strings.values, batch.size);
      simd::CountCharacters(all.bytes, all.offsets, strings.values, batch.size, lengths);
    }
    return Integers{lengths, strings.nulls, 0, simd::FindBounds(lengths, batch.size).max};
  }

  const Slot slot_;
  const bool counts_bytes_;
  Buffer lengths_;
};

// hash(hash(integer)) is the route of most shuffled rows. It must agree with DuckDB's, which routes a join's other side
// if that runs on the general path.
class RouteTerm : public Term {
 public:
  // Null unless the expression is such a route.
  static const Expression* KeyOf(const Expression& expression) {
    const Expression* key = &expression;
    for (int depth = 0; depth < 2; ++depth) {
      const duckdb::BoundFunctionExpression* call = AsCall(*key);
      if (call == nullptr || call->function.name != "hash" || call->children.size() != 1) return nullptr;
      key = call->children[0].get();
    }
    return sql::kernels::IsNarrowInteger(key->return_type) ? key : nullptr;
  }

  RouteTerm(Terms& terms, const Expression& expression)
      : Term(terms, expression),
        key_(terms.Get(*KeyOf(expression))),
        hashed_bits_(KeyOf(expression)->return_type.InternalType() == duckdb::PhysicalType::INT64 ? UINT64_MAX
                                                                                                  : UINT32_MAX) {}

 private:
  Vector* ComputeVector(const Batch& batch) override {
    const Integers& keys = *key_.AsIntegers(batch);
    if (keys.nulls != nullptr) return nullptr;
    int64_t* hashes = hashes_.get();
    simd::Hash(keys.values, hashed_bits_, batch.size, hashes);
    simd::Hash(hashes, UINT64_MAX, batch.size, hashes);
    return &shown_.emplace(type(), duckdb::data_ptr_cast(hashes));
  }

  Term& key_;
  const uint64_t hashed_bits_;
  Buffer hashes_;
  std::optional<Vector> shown_;
};

// As the routes of shuffles mostly are.
bool IsHashOfNumbers(const Expression& expression) {
  const duckdb::BoundFunctionExpression* call = AsCall(expression);
  return call != nullptr && call->function.name == "hash" &&
         std::ranges::all_of(call->children, [](const sql::ExpressionPtr& part) {
           return sql::kernels::IsSlot(*part) ? duckdb::TypeIsConstantSize(part->return_type.InternalType())
                                              : IsHashOfNumbers(*part);
         });
}

// Such a hash, or arithmetic on floating-point numbers, costs less than looking its result up.
bool IsWorthRemembering(const Expression& expression) {
  return !expression.return_type.IsNested() && !expression.return_type.IsFloating() &&
         !sql::kernels::SlotsOf(expression).empty() && !IsHashOfNumbers(expression);
}

// Then most batches need not read the timestamps.
bool ReadsOneTimeCoarsely(const Scan& scan, const Expression& expression) {
  const std::vector<Slot> slots = sql::kernels::SlotsOf(expression);
  return slots.size() == 1 && GranuleOf(scan.context, expression, slots[0]).micros >= duckdb::Interval::MICROS_PER_HOUR;
}

std::unique_ptr<Term> NewTerm(Terms& terms, const Expression& expression) {
  if (sql::kernels::IsSlot(expression)) {
    if (Slot::Of(expression).column == Slot::kMark) return std::make_unique<MarkTerm>(terms, expression);
    return std::make_unique<ColumnTerm>(terms, expression);
  }
  if (std::unique_ptr<Term> term = NewOperatorTerm(terms, expression)) return term;
  if (std::unique_ptr<Term> term = NewInListTerm(terms, expression)) return term;
  if (auto pattern = TextPattern::For(expression))
    return std::make_unique<PatternTerm>(terms, expression, std::move(*pattern));
  if (auto part = TextPart::For(expression)) return std::make_unique<PartTerm>(terms, expression, std::move(*part));
  if (auto capture = TextCapture::For(expression))
    return std::make_unique<CaptureTerm>(terms, expression, std::move(*capture));
  if (RouteTerm::KeyOf(expression) != nullptr) return std::make_unique<RouteTerm>(terms, expression);
  if (LengthTerm::Suits(expression)) return std::make_unique<LengthTerm>(terms, expression);
  const bool remembers = terms.memoizes() && IsWorthRemembering(expression);
  if (!remembers || !ReadsOneTimeCoarsely(terms.scan(), expression)) {
    if (std::unique_ptr<Term> term = NewTimeTerm(terms, expression)) return term;
  }
  if (remembers) return std::make_unique<MemoTerm>(terms, expression);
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

}  // namespace varve::exec::kernels
