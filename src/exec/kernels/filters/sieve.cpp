#include "exec/kernels/filters/sieve.h"

#include <duckdb/planner/expression/list.hpp>

#include "columns/integers.h"
#include "columns/range_set.h"
#include "exec/kernels/filters/filter_range.h"
#include "exec/kernels/terms/calculator.h"
#include "exec/kernels/terms/growth.h"

namespace varve::exec::kernels {
namespace {

using columns::Column;
using columns::Encoding;
using duckdb::ExpressionType;
using sql::kernels::Slot;
using sql::kernels::Step;

constexpr uint64_t kMaxValueBits = 1 << 24;
constexpr size_t kRowsPerTriedGranule = 8;
// More would not stay in the cache.
constexpr uint64_t kMaxFlags = 1 << 18;
constexpr uint64_t kFlagsPerRow = 16;
constexpr size_t kFlagSlack = 64;  // For whole words of bits, at both ends.
constexpr uint64_t kFlaggedEntriesPerRow = 2;
constexpr uint64_t kMaxEntriesAsBits = 1 << 13;
constexpr size_t kMaxAlternatives = 12;
// Printing a side's key costs about as much as this spares a scanned row, and a scan has several units.
constexpr size_t kPrintedKeysPerRow = 8;

// Filling a screen costs about as much as it spares so many rows.
constexpr size_t kLeastScreenedRows = 1 << 13;

// These are roughly cycles for 64 rows or codes.
constexpr double kCostOfTrying = 2000;
constexpr double kCostOfComparingText = 400;
constexpr double kCostOfWideValues = 200;
constexpr double kCostOfScreening = 35;

double CostOf(const Column& column, const CodeChoice& choice) {
  if (!choice.test || column.width == 0 || !column.run_ends.empty()) return 1;
  if (choice.test->is_range() || column.width == 1) return 4.0 * column.width;
  if (choice.test->flags != nullptr) return 50;
  return simd::PrefersFlags(column.width, *choice.test) ? 120 : 6.0 * column.width;
}

// Null if there are too many.
std::unique_ptr<simd::Screen> ScreenOf(const IntegerBits& values) {
  if (simd::CountBits(values.bits.data(), values.bits.size()) > simd::Screen::kMostValues) return nullptr;
  auto screen = std::make_unique<simd::Screen>();
  for (const auto [word, all] : std::views::enumerate(values.bits)) {
    for (uint64_t bits = all; bits != 0; bits &= bits - 1) {
      const uint64_t bit = word * 64 + std::countr_zero(bits);
      screen->Add(static_cast<int64_t>(static_cast<uint64_t>(values.low) + bit - values.first_bit));
    }
  }
  return screen;
}

// Otherwise its zones turn most rows away unread.
bool IsScattered(const Column& column, const simd::CodeTest& test) {
  const auto overlaps = [&](const columns::Zone& zone) {
    return zone.min_code <= test.high && zone.max_code >= test.low;
  };
  return column.zones.empty() || (overlaps(column.zones.front()) && overlaps(column.zones.back()));
}

// The operands of an AND or OR, or else itself. An IN list is an OR.
sql::Expressions PartsOf(const duckdb::Expression& filter, ExpressionType conjunction) {
  sql::Expressions parts;
  if (filter.GetExpressionType() == conjunction) {
    for (const sql::ExpressionPtr& part : filter.Cast<duckdb::BoundConjunctionExpression>().children) {
      parts.push_back(part->Copy());
    }
  } else if (filter.GetExpressionType() == ExpressionType::COMPARE_IN &&
             conjunction == ExpressionType::CONJUNCTION_OR) {
    const auto& operands = filter.Cast<duckdb::BoundOperatorExpression>().children;
    for (const sql::ExpressionPtr& value : operands | std::views::drop(1)) {
      parts.push_back(duckdb::make_uniq<duckdb::BoundComparisonExpression>(ExpressionType::COMPARE_EQUAL,
                                                                           operands[0]->Copy(), value->Copy()));
    }
  } else {
    parts.push_back(filter.Copy());
  }
  return parts;
}

bool TestsColumn(const Step& step, ExpressionType test) {
  return step.filter && step.filter->GetExpressionType() == test &&
         sql::kernels::IsSlot(*step.filter->Cast<duckdb::BoundOperatorExpression>().children[0]);
}

}  // namespace

size_t ListPassing(Terms& terms, const Step& step, const Batch& batch, int64_t* positions) {
  if (step.kind == Step::Kind::kFilter) {
    return simd::ListFlags(terms.Get(*step.filter).Truth(batch), 1, batch.size, positions);
  }
  const int64_t* missing = terms.RowsOf(step.relation, batch).nulls;
  const bool wants_missing = terms.scan().pipeline.relations[step.relation].join == duckdb::JoinType::ANTI;
  return simd::ListFlags(missing != nullptr ? missing : Repeated<0>(), wants_missing ? 1 : 0, batch.size, positions);
}

std::unique_ptr<Sieve> Sieve::For(const Scan& scan, const Step& step) {
  std::vector<Slot> slots;
  if (step.kind == Step::Kind::kFilter) {
    slots = sql::kernels::SlotsOf(*step.filter);
  } else if (step.kind == Step::Kind::kMatch) {
    for (const sql::ExpressionPtr& key : scan.pipeline.relations[step.relation].probe_keys) {
      std::ranges::copy(sql::kernels::SlotsOf(*key), std::back_inserter(slots));
    }
  }
  const auto is_scanned = [&](Slot slot) { return slot.relation == scan.relation && slot.column != Slot::kMark; };
  if (slots.empty() || !std::ranges::all_of(slots, is_scanned)) return nullptr;
  const bool has_one_key = step.filter || scan.pipeline.relations[step.relation].probe_keys.size() == 1;
  auto sieve = std::make_unique<Sieve>(
      scan, step, slots.size() == 1 && has_one_key ? std::optional(slots[0].column) : std::nullopt);
  return sieve->column_ || !step.filter || !sieve->alternatives_.empty() ? std::move(sieve) : nullptr;
}

Sieve::Sieve(const Scan& scan, const Step& step, std::optional<uint32_t> column)
    : scan_(scan), step_(step), column_(column) {
  may_cost_too_much_ = step.filter && MayGrowWithoutBound(*step.filter);
  FindValues();
  if (step.filter && !search_) FindAlternatives();
}

void Sieve::FindAlternatives() {
  const sql::Expressions alternatives = PartsOf(*step_.filter, ExpressionType::CONJUNCTION_OR);
  if (alternatives.size() < 2 || alternatives.size() > kMaxAlternatives) return;
  for (const sql::ExpressionPtr& alternative : alternatives) {
    auto& sieves = alternatives_.emplace_back();
    for (sql::ExpressionPtr& part : PartsOf(*alternative, ExpressionType::CONJUNCTION_AND)) {
      parts_.push_back({.filter = std::move(part)});
      if (!sieves.emplace_back(For(scan_, parts_.back()))) return alternatives_.clear();
    }
  }
}

void Sieve::FindValues() {
  if (step_.kind == Step::Kind::kMatch) {
    const sql::kernels::Relation& relation = scan_.pipeline.relations[step_.relation];
    const JoinSide& side = *scan_.sides[step_.relation];
    cost_ = 1;
    inverts_ = relation.join == duckdb::JoinType::ANTI;
    passing_share_ = inverts_ ? 0 : side.passing_share();
    if (column_ && side.keys() && sql::kernels::IsSlot(*relation.probe_keys[0])) values_ = &*side.keys();
    return;
  }
  if (!column_) return;
  const duckdb::LogicalType& type = scan_.pipeline.relations[scan_.relation].types[*column_];
  search_ = TextSearch::For(*step_.filter);
  granule_ = GranuleOf(scan_.context, *step_.filter, {scan_.relation, *column_});
  if (type.IsFloating()) reals_ = RealsPassing(*step_.filter);
  if (!ComparesAsInteger(type)) return;
  if (const std::optional<simd::Bounds> range = IntegersPassing(*step_.filter)) {
    own_values_ = {range->min, range->max};
    values_ = &own_values_;
    return;
  }
  const auto set = step_.pushed != nullptr ? columns::IntegersPassing(*step_.pushed, type) : std::nullopt;
  if (!set) return;
  if (!set->ranges.empty()) own_values_ = {set->ranges.front().low, set->ranges.back().high};
  if (set->ranges.size() > 1) {
    const auto offset = [&](int64_t value) {
      return static_cast<uint64_t>(value) - static_cast<uint64_t>(own_values_.low);
    };
    if (offset(own_values_.high) >= kMaxValueBits) return;
    own_bits_.resize(offset(own_values_.high) / 64 + 1);
    for (const auto [low, high] : set->ranges) FillBits(own_bits_.data(), offset(low), offset(high) + 1, true);
    own_values_.bits = own_bits_;
  }
  null_passes_ = set->has_null;
  values_ = &own_values_;
}

bool Sieve::KeepCountingKeys(RowMask& mask) const {
  const IndexedTable* table = scan_.table;
  if (table == nullptr || table->columns[*column_] || values_ == nullptr || !values_->bits.empty() || inverts_)
    return false;
  const auto row_of = [&](columns::Int128 key) {
    return static_cast<uint64_t>(std::clamp<columns::Int128>(key - table->index->first_key(), 0, table->rows));
  };
  mask.KeepBetween(row_of(values_->low), row_of(columns::Int128{values_->high} + 1));
  return true;
}

bool Sieve::KeepScreened(const Column& column, size_t rows, const simd::CodeTest& test, RowMask& mask) {
  if (test.is_range() || inverts_ || null_passes_ || !column.run_ends.empty() ||
      (column.width != 2 && column.width != 4))
    return false;
  if (!simd::PrefersFlags(column.width, test) || !IsScattered(column, test)) return false;
  if (!screen_ && rows >= kLeastScreenedRows) screen_ = simd::Screen::IsUseful() ? ScreenOf(*values_) : nullptr;
  if (!screen_ || !*screen_) return false;
  mask.KeepScreened(column, **screen_);
  mask.Keep(column, {test});
  cost_ = kCostOfScreening;
  return true;
}

// The flags cover all the values of the units so far, so that no code needs a check of its range.
void Sieve::AddFlags(const Column& column, size_t rows, simd::CodeTest& test) {
  if (test.is_range() || !column.run_ends.empty() || !simd::PrefersFlags(column.width, test)) return;
  const int64_t first = std::min(column.min(), flags_.empty() ? values_->low : first_flag_);
  const int64_t last = std::max(column.max(), flags_.empty() ? values_->high : last_flag_);
  const uint64_t span = static_cast<uint64_t>(last) - static_cast<uint64_t>(first);
  if (flags_.empty() || first < first_flag_ || last > last_flag_) {
    if (span >= kMaxFlags || span > kFlagsPerRow * rows) return;
    const std::span<const uint64_t> words = values_->bits.subspan(values_->first_bit / 64);
    flags_.assign(span + 1 + 2 * kFlagSlack, 0);
    simd::SpreadBits(words.data(), words.size(),
                     &flags_[kFlagSlack + (values_->low - first) - values_->first_bit % 64]);
    first_flag_ = first;
    last_flag_ = last;
  }
  test.flags = &flags_[kFlagSlack + (column.min() - first_flag_)];
}

std::optional<CodeChoice> Sieve::ChooseEntries(const Column& column, size_t rows) {
  const auto entries = step_.kind == Step::Kind::kMatch ? scan_.EntryRowsOf(step_.relation, rows) : nullptr;
  if (!entries) return std::nullopt;
  const JoinSide& side = *scan_.sides[step_.relation];
  if (entries->has_all && side.is_whole()) return CodeChoice{simd::CodeTest{0, column.max_code}};
  if (column.max_code > kFlaggedEntriesPerRow * rows) return std::nullopt;
  entry_flags_.resize(column.max_code + 1);
  side.FlagPartnered(*entries, entry_flags_.size(), entry_flags_.data());
  simd::CodeTest test{.high = column.max_code, .flags = entry_flags_.data()};
  if (column.max_code >= kMaxEntriesAsBits) return CodeChoice{test};
  code_bits_.assign(column.max_code / 64 + 1, 0);
  for (size_t code = 0; code <= column.max_code; ++code)
    code_bits_[code / 64] |= uint64_t{test.flags[code]} << code % 64;
  CodeChoice choice = ChooseCodes(IntegerBits::Of(code_bits_, 0));
  if (choice.test && !choice.test->is_range() && simd::PrefersFlags(column.width, *choice.test)) choice.test = test;
  return choice;
}

void Sieve::KeepKeyed(RowMask& mask) const {
  if (step_.kind != Step::Kind::kMatch || inverts_) return;
  for (const sql::ExpressionPtr& key : scan_.pipeline.relations[step_.relation].probe_keys) {
    if (sql::kernels::IsSlot(*key)) mask.KeepValid(scan_.ColumnAt(Slot::Of(*key)));
  }
}

void Sieve::KeepByPrints(RowMask& mask, size_t rows) {
  if (step_.kind != Step::Kind::kMatch || inverts_ || !prints_pay_ || scan_.origin == nullptr) return;
  const sql::kernels::Relation& relation = scan_.pipeline.relations[step_.relation];
  const JoinSide& side = *scan_.sides[step_.relation];
  // Nearly every row has a partner in a whole table.
  if ((relation.scan != nullptr && side.is_whole()) || side.passing().count > kPrintedKeysPerRow * rows) return;
  const auto key = std::ranges::find_if(relation.probe_keys, [](const sql::ExpressionPtr& part) {
    return sql::kernels::IsSlot(*part) && KeyPrints::Suits(part->return_type);
  });
  if (key == relation.probe_keys.end()) return;
  const Column& column = scan_.ColumnAt(Slot::Of(**key));
  if (column.has_codes()) return;
  side.PrintsOf(key - relation.probe_keys.begin()).Keep(column, mask);
  const double share = static_cast<double>(mask.Count()) / static_cast<double>(rows);
  prints_pay_ = rows < kBatchRows || share < 0.75;
  passing_share_ = share;
  cost_ = kCostOfWideValues;
}

bool Sieve::KeepByPrintsAlone(RowMask& mask) {
  if (step_.kind != Step::Kind::kMatch || !scan_.sides[step_.relation]->has_only_prints()) return false;
  const Column& column = scan_.column(column_.value());
  mask.KeepValid(column);
  if (values_ != nullptr && column.encoding == Encoding::kOffsets) mask.Keep(column, *ChooseValues(*values_, column));
  scan_.sides[step_.relation]->PrintsOf(0).Keep(column, mask);
  cost_ = kCostOfWideValues;
  return true;
}

bool Sieve::KeepWideValue(const Column& column, RowMask& mask) {
  if (!step_.filter || step_.filter->GetExpressionType() != ExpressionType::COMPARE_EQUAL) return false;
  const auto& sides = step_.filter->Cast<duckdb::BoundComparisonExpression>();
  const duckdb::Value* value = ValueOf(*sides.right);
  const duckdb::LogicalType& type = sides.left->return_type;
  if (value == nullptr || !sql::kernels::IsSlot(*sides.left) || value->type() != type ||
      type.InternalType() != duckdb::PhysicalType::INT128)
    return false;
  mask.KeepValid(column);
  mask.KeepIf(
      [wanted = value->GetValueUnsafe<duckdb::hugeint_t>(), all = column.data_as<duckdb::hugeint_t>()](size_t row) {
        return ((all[row].lower ^ wanted.lower) | static_cast<uint64_t>(all[row].upper ^ wanted.upper)) == 0;
      });
  cost_ = kCostOfWideValues;
  return true;
}

bool Sieve::Apply(RowMask& mask, size_t& rows) {
  const bool applies = KeepByPrintsAlone(mask) || (column_ && KeepByColumn(mask, rows)) || KeepByPartners(mask, rows) ||
                       KeepAlternatives(mask);
  if (!applies) KeepKeyed(mask);
  if (!applies) KeepByPrints(mask, rows);
  const size_t before = std::exchange(rows, mask.Count());
  if (applies) passing_share_ += (static_cast<double>(rows) / static_cast<double>(before) - passing_share_) / 4;
  return applies;
}

void Sieve::Keep(const Column& column, const CodeChoice& choice, RowMask& mask) {
  cost_ = CostOf(column, choice);
  if (!inverts_) return mask.Keep(column, choice);
  matching_ = mask;
  matching_.Keep(column, choice);
  mask.Remove(matching_);
}

// Such as an IN list of scattered IDs. Comparing with each costs less than hashing.
bool Sieve::KeepFewKeys(const Column& column, RowMask& mask) {
  if (step_.kind != Step::Kind::kMatch || column.encoding != Encoding::kOffsets) return false;
  const sql::kernels::Relation& relation = scan_.pipeline.relations[step_.relation];
  const JoinSide& side = *scan_.sides[step_.relation];
  if (side.keys() || side.table().index->is_dense() || side.passing().count > kMaxAlternatives ||
      !sql::kernels::IsSlot(*relation.probe_keys[0]))
    return false;
  const Column& keys = side.table().column(relation.key_columns[0]);
  if (keys.encoding != Encoding::kOffsets) return false;
  if (!few_keys_) {
    side.passing().mask.ForEach([&, &values = few_keys_.emplace()](size_t row) {
      if (keys.IsValid(row)) values.push_back(keys.ValueOf(keys.StoredCode(row)));
    });
  }
  undecided_ = mask;
  for (const int64_t key : *few_keys_) {
    matching_ = undecided_;
    matching_.Keep(column, *ChooseValues({key, key}, column));
    undecided_.Remove(matching_);
  }
  inverts_ ? std::swap(mask, undecided_) : mask.Remove(undecided_);
  cost_ = 4.0 * column.width * static_cast<double>(few_keys_->size());
  return true;
}

bool Sieve::KeepByPartners(RowMask& mask, size_t rows) {
  if (step_.kind != Step::Kind::kMatch) return false;
  const JoinSide& side = *scan_.sides[step_.relation];
  const std::optional<Column> partners = side.table().partner_rows && side.table().index->is_unique()
                                             ? scan_.PartnersOf(step_.relation, rows)
                                             : std::nullopt;
  if (!partners) return false;
  if (!partners_) partners_ = IntegerBits::Of(side.passing().mask.words(), 0);
  Keep(*partners, *ChooseValues(*partners_, *partners), mask);
  return true;
}

bool Sieve::KeepAlternatives(RowMask& mask) {
  if (alternatives_.empty()) return false;
  undecided_ = mask;
  double cost = 0;
  for (const std::vector<std::unique_ptr<Sieve>>& sieves : alternatives_) {
    matching_ = undecided_;
    size_t rows = matching_.Count();
    for (const std::unique_ptr<Sieve>& sieve : sieves) {
      if (rows != 0 && !sieve->Apply(matching_, rows)) return false;
      cost += sieve->cost_;
    }
    undecided_.Remove(matching_);
  }
  mask.Remove(undecided_);
  cost_ = cost;
  return true;
}

// It tries one timestamp of each day or hour. If those that pass are not one range, remembering them does as well.
bool Sieve::KeepGranules(const Column& column, RowMask& mask, size_t rows) {
  const int64_t first = granule_.Of(column.min());
  const Column starts{.rows = column.rows,
                      .nulls = column.nulls,
                      .base = first * granule_.micros,
                      .step = static_cast<uint64_t>(granule_.micros),
                      .max_code = static_cast<uint64_t>(granule_.Of(column.max()) - first)};
  const std::optional<CodeChoice> passing = Tabulate(starts, rows / kRowsPerTriedGranule);
  if (!passing || (passing->test && !passing->test->is_range())) return false;
  CodeChoice choice;
  if (const auto& range = passing->test) {
    choice = *ChooseValues({starts.ValueOf(range->low), starts.ValueOf(range->high + 1) - 1}, column);
  }
  choice.has_null = passing->has_null;
  cost_ = CostOf(column, choice);
  mask.Keep(column, choice);
  return true;
}

bool Sieve::KeepByColumn(RowMask& mask, size_t rows) {
  if (KeepCountingKeys(mask)) return true;
  const Column& column = scan_.column(*column_);
  if (const bool wants_null = TestsColumn(step_, ExpressionType::OPERATOR_IS_NULL);
      wants_null || TestsColumn(step_, ExpressionType::OPERATOR_IS_NOT_NULL)) {
    cost_ = 1;
    wants_null ? mask.Keep(column, {.has_null = true}) : mask.KeepValid(column);
    return true;
  }
  if (reals_) {
    cost_ = 4.0 * column.width;
    mask.KeepReals(column, *reals_);
    return true;
  }
  if (!column.has_codes()) {
    if (KeepWideValue(column, mask)) return true;
    if (!search_ || search_->ranges() > kMaxAlternatives) return false;
    cost_ = kCostOfComparingText;
    search_->Keep(column, mask);
    return true;
  }
  std::optional<CodeChoice> choice;
  if (values_ != nullptr && column.encoding == Encoding::kOffsets) choice = ChooseValues(*values_, column);
  if (choice && choice->test && KeepScreened(column, rows, *choice->test, mask)) return true;
  if (choice && choice->test) AddFlags(column, rows, *choice->test);
  if (search_ && column.encoding == Encoding::kDictionary) {
    search_->Mark(column.strings, code_bits_);
    choice = ChooseCodes(IntegerBits::Of(code_bits_, 0));
  }
  if (!choice && granule_.micros > 1 && granule_.Covers(column)) return KeepGranules(column, mask, rows);
  if (!choice && KeepFewKeys(column, mask)) return true;
  if (!choice && KeepByPartners(mask, rows)) return true;
  if (!choice) choice = ChooseEntries(column, rows);
  if (choice) choice->has_null = null_passes_;
  if (choice && inverts_) {
    Keep(column, *choice, mask);
    return true;
  }
  const bool tabulates = !choice;
  if (tabulates && column.max_code > kBatchRows && KeepAlternatives(mask)) return true;
  if (tabulates) choice = Tabulate(column, rows);
  if (!choice) return false;
  const IndexedTable* table = scan_.table;
  const bool has_index =
      table != nullptr && table->value_index && choice->test && ValueIndex::Suits(column, *choice->test);
  mask.Keep(column, *choice, has_index ? table->value_index(*column_).get() : nullptr);
  const double tried = tabulates ? static_cast<double>(column.max_code) / column.rows : 0;
  cost_ = CostOf(column, *choice) + kCostOfTrying * tried;
  return true;
}

std::optional<CodeChoice> Sieve::Tabulate(const Column& column, size_t rows) {
  // The rows that are left will look their partners up again, and that would be most of them.
  const bool repeats_look_ups = step_.kind == Step::Kind::kMatch && column.max_code > kBatchRows &&
                                scan_.pipeline.relations[step_.relation].join == duckdb::JoinType::INNER &&
                                scan_.sides[step_.relation]->passing_share() > 0.5;
  if (repeats_look_ups || may_cost_too_much_) return std::nullopt;
  if (!trial_) {
    trial_ = std::make_unique<CodeTrial>(scan_, [this](Terms& terms, const Batch& batch, int64_t* positions) {
      return ListPassing(terms, step_, batch, positions);
    });
  }
  return trial_->Passing(column, rows);
}

}  // namespace varve::exec::kernels
