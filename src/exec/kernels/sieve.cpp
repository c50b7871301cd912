#include "exec/kernels/sieve.h"

#include <numeric>

#include "columns/integers.h"
#include "columns/range_set.h"

namespace varve::exec::kernels {
namespace {

using columns::Column;
using columns::Encoding;
using sql::kernels::Slot;
using sql::kernels::Step;

constexpr uint64_t kMaxValueBits = 1 << 24;
constexpr size_t kAlwaysTriedCodes = 64;
constexpr size_t kRowsPerTriedCode = 2;
// More would not stay in the cache.
constexpr uint64_t kMaxFlags = 1 << 18;
constexpr uint64_t kFlagsPerRow = 16;
constexpr size_t kFlagSlack = 64;  // For whole words of bits, at both ends.
constexpr uint64_t kFlaggedEntriesPerRow = 2;
constexpr uint64_t kMaxEntriesAsBits = 1 << 13;

// These are roughly cycles for 64 rows or codes.
constexpr double kCostOfTrying = 2000;

double CostOf(const Column& column, const CodeChoice& choice) {
  if (!choice.test || column.width == 0 || !column.run_ends.empty()) return 1;
  if (choice.test->is_range() || column.width == 1) return 4.0 * column.width;
  if (choice.test->flags != nullptr) return 50;
  return simd::PrefersFlags(column.width, *choice.test) ? 120 : 6.0 * column.width;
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
  } else if (const auto& keys = scan.pipeline.relations[step.relation].probe_keys;
             step.kind == Step::Kind::kMatch && keys.size() == 1) {
    slots = sql::kernels::SlotsOf(*keys[0]);
  }
  if (slots.size() != 1 || slots[0].relation != scan.relation || slots[0].column == Slot::kMark) return nullptr;
  return std::make_unique<Sieve>(scan, step, slots[0].column);
}

Sieve::Sieve(const Scan& scan, const Step& step, uint32_t column)
    : scan_(scan), step_(step), column_(column), domain_scan_(scan) {
  domain_scan_.column = [this](uint32_t) -> const Column& { return domain_; };
  domain_scan_.origin = nullptr;
  domain_batch_.ascends = true;
  domain_batch_.rows[0].relation = scan.relation;
  FindValues();
}

void Sieve::FindValues() {
  if (step_.kind == Step::Kind::kMatch) {
    const sql::kernels::Relation& relation = scan_.pipeline.relations[step_.relation];
    const JoinSide& side = *scan_.sides[step_.relation];
    cost_ = 1;
    inverts_ = relation.join == duckdb::JoinType::ANTI;
    passing_share_ = inverts_ ? 0 : side.passing_share();
    if (side.keys() && sql::kernels::IsSlot(*relation.probe_keys[0])) values_ = &*side.keys();
    return;
  }
  const duckdb::LogicalType& type = scan_.pipeline.relations[scan_.relation].types[column_];
  search_ = TextSearch::For(*step_.filter);
  if (step_.pushed == nullptr || !ComparesAsInteger(type)) return;
  const std::optional<columns::IntegerSet> set = columns::IntegersPassing(*step_.pushed, type);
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
  if (table == nullptr || table->columns[column_] || values_ == nullptr || !values_->bits.empty() || inverts_)
    return false;
  const auto row_of = [&](columns::Int128 key) {
    return static_cast<uint64_t>(std::clamp<columns::Int128>(key - table->index->first_key(), 0, table->rows));
  };
  mask.KeepBetween(row_of(values_->low), row_of(columns::Int128{values_->high} + 1));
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

bool Sieve::KeepKeyed(const Column& column, RowMask& mask, size_t& rows) const {
  if (step_.kind == Step::Kind::kMatch && !inverts_ && column.nulls != 0 &&
      sql::kernels::IsSlot(*scan_.pipeline.relations[step_.relation].probe_keys[0])) {
    mask.KeepValid(column);
    rows = mask.Count();
  }
  return false;
}

bool Sieve::Apply(RowMask& mask, size_t& rows) {
  if (KeepCountingKeys(mask)) {
    rows = mask.Count();
    return true;
  }
  const Column& column = scan_.column(column_);
  if (!column.has_codes()) return KeepKeyed(column, mask, rows);
  std::optional<CodeChoice> choice;
  if (values_ != nullptr && column.encoding == Encoding::kOffsets) choice = ChooseValues(*values_, column);
  if (choice && choice->test) AddFlags(column, rows, *choice->test);
  if (search_ && column.encoding == Encoding::kDictionary) {
    search_->Mark(column.strings, code_bits_);
    choice = ChooseCodes(IntegerBits::Of(code_bits_, 0));
  }
  if (!choice) choice = ChooseEntries(column, rows);
  if (choice) choice->has_null = null_passes_;
  const bool tabulates = !choice;
  if (choice && inverts_) {
    matching_ = mask;
    matching_.Keep(column, *choice);
    mask.Remove(matching_);
  } else {
    if (tabulates) choice = Tabulate(column, rows);
    if (!choice) return KeepKeyed(column, mask, rows);
    const IndexedTable* table = scan_.table;
    const bool has_index =
        table != nullptr && table->value_index && choice->test && ValueIndex::Suits(column, *choice->test);
    mask.Keep(column, *choice, has_index ? table->value_index(column_).get() : nullptr);
  }
  const size_t before = std::exchange(rows, mask.Count());
  passing_share_ += (static_cast<double>(rows) / static_cast<double>(before) - passing_share_) / 4;
  const double tried = tabulates ? static_cast<double>(column.max_code) / column.rows : 0;
  cost_ = CostOf(column, *choice) + kCostOfTrying * tried;
  return true;
}

std::optional<CodeChoice> Sieve::Tabulate(const Column& column, size_t rows) {
  const bool is_known = domain_.rows != 0 && column.encoding == Encoding::kOffsets && column.base == domain_.base &&
                        column.step == domain_.step && column.max_code == domain_.max_code &&
                        (column.nulls == 0 || domain_.nulls != 0);
  // The rows that are left will look their partners up again, and that would be most of them.
  const bool repeats_look_ups = step_.kind == Step::Kind::kMatch && column.max_code > kBatchRows &&
                                scan_.pipeline.relations[step_.relation].join == duckdb::JoinType::INNER &&
                                scan_.sides[step_.relation]->passing_share() > 0.5;
  // With only NULLs, the dictionary's one entry is an empty string, which is no valid BIT or BIGNUM.
  const bool has_no_value = column.encoding == Encoding::kDictionary && column.nulls == column.rows;
  if (fails_ || repeats_look_ups || has_no_value ||
      (!is_known && column.max_code > std::max(kAlwaysTriedCodes, rows / kRowsPerTriedCode))) {
    return std::nullopt;
  }
  try {
    if (!is_known) TryEachCode(column);
  } catch (const duckdb::Exception&) {
    fails_ = true;
    return std::nullopt;
  }
  CodeChoice choice = ChooseCodes(codes_);
  choice.has_null = null_code_passes_;
  return choice;
}

void Sieve::TryEachCode(const Column& column) {
  const size_t codes = column.max_code + 1;
  const size_t rows = codes + (column.nulls != 0 ? 1 : 0);
  domain_codes_.assign(rows + columns::kSlackBytes, 0);
  std::iota(domain_codes_.data(), domain_codes_.data() + codes, 0);
  domain_validity_.assign(rows / 64 + 2, 0);
  FillBits(domain_validity_.data(), 0, codes, true);
  domain_ = {.encoding = column.encoding,
             .width = sizeof(uint32_t),
             .rows = static_cast<uint32_t>(rows),
             .nulls = static_cast<uint32_t>(rows - codes),
             .data = domain_codes_.data(),
             .validity = rows > codes ? domain_validity_.data() : nullptr,
             .base = column.base,
             .step = column.step,
             .max_code = column.max_code,
             .strings = column.strings};
  domain_scan_.rows = rows;

  std::vector<uint64_t>& bits = tried_bits_;
  bits.assign(codes / 64 + 1, 0);
  null_code_passes_ = false;
  for (size_t first = 0; first < rows; first += kBatchRows) {
    domain_batch_.Changed(std::min(kBatchRows, rows - first));
    int64_t* numbers = domain_batch_.rows[0].numbers.get();
    std::iota(numbers, numbers + domain_batch_.size, static_cast<int64_t>(first));
    const size_t passing = ListPassing(domain_terms_, step_, domain_batch_, positions_.get());
    for (size_t i = 0; i < passing; ++i) {
      const size_t code = first + positions_.get()[i];
      null_code_passes_ = code == codes;
      if (code < codes) bits[code / 64] |= uint64_t{1} << (code % 64);
    }
  }
  codes_ = IntegerBits::Of(bits, 0);
}

}  // namespace varve::exec::kernels
