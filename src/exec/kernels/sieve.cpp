#include "exec/kernels/sieve.h"

#include <numeric>

#include "columns/integer_set.h"

namespace varve::exec::kernels {
namespace {

using columns::Column;
using columns::Encoding;
using sql::kernels::Slot;
using sql::kernels::Step;

constexpr uint64_t kMaxValueBits = 1 << 24;
constexpr size_t kAlwaysTriedCodes = 64;
constexpr size_t kRowsPerTriedCode = 2;

// These are roughly cycles for 64 rows or codes.
constexpr double kCostOfTrying = 2000;

double CostOf(const Column& column, const CodeChoice& choice) {
  if (!choice.test || column.width == 0 || !column.run_ends.empty()) return 1;
  if (choice.test->bits == nullptr) return 4.0 * column.width;
  return choice.test->high - choice.test->low < 256 ? 16 : 80;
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
  if (step_.pushed == nullptr || !ComparesAsInteger(type)) return;
  const std::optional<columns::IntegerSet> set = columns::IntegersPassing(*step_.pushed, type);
  if (!set) return;
  if (!set->ranges.empty()) own_values_ = {set->ranges.front().low, set->ranges.back().high};
  if (set->ranges.size() > 1) {
    const auto offset = [&](int64_t value) {
      return static_cast<uint64_t>(value) - static_cast<uint64_t>(own_values_.low);
    };
    if (offset(own_values_.high) >= kMaxValueBits) return;
    own_values_.bits.resize(offset(own_values_.high) / 64 + 1);
    for (const auto [low, high] : set->ranges) FillBits(own_values_.bits.data(), offset(low), offset(high) + 1, true);
  }
  null_passes_ = set->has_null;
  values_ = &own_values_;
}

bool Sieve::Apply(RowMask& mask, size_t& rows) {
  const Column& column = scan_.column(column_);
  if (!column.has_codes()) return false;
  std::optional<CodeChoice> choice;
  if (values_ != nullptr && column.encoding == Encoding::kOffsets) choice = ChooseValues(*values_, column);
  if (choice) choice->has_null = null_passes_;
  const bool tabulates = !choice;
  if (choice && inverts_) {
    RowMask matching = mask;
    matching.Keep(column, *choice);
    mask.Remove(matching);
  } else {
    if (tabulates) choice = Tabulate(column, rows);
    if (!choice) return false;
    mask.Keep(column, *choice);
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

  std::vector<uint64_t> bits(codes / 64 + 1);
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
  codes_ = IntegerBits::Of(std::move(bits), 0);
}

}  // namespace varve::exec::kernels
