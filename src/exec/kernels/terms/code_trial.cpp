#include "exec/kernels/terms/code_trial.h"

#include <numeric>

#include "base/fallback.h"
#include "embedded/instance.h"

namespace varve::exec::kernels {
namespace {

using columns::Column;
using columns::Encoding;

constexpr size_t kAlwaysTriedCodes = 64;
constexpr size_t kRowsPerTriedCode = 2;

}  // namespace

CodeTrial::CodeTrial(const Scan& scan, Test test) : scan_(scan), test_(std::move(test)), domain_scan_(scan) {
  domain_scan_.column = [this](uint32_t) -> const Column& { return domain_; };
  domain_scan_.origin = nullptr;
  domain_batch_.ascends = true;
  domain_batch_.rows[0].relation = scan.relation;
}

std::optional<CodeChoice> CodeTrial::Passing(const Column& column, size_t rows) {
  const uint64_t meaning = meanings_.Of(column, scan_.unit);
  const bool is_known = meaning == domain_meaning_ && (column.nulls == 0 || domain_.nulls != 0);
  // With only NULLs, the dictionary's one entry is an empty string, which is no valid BIT or BIGNUM.
  const bool has_no_value = column.encoding == Encoding::kDictionary && column.nulls == column.rows;
  if (fails_ || has_no_value ||
      (!is_known && column.max_code > std::max(kAlwaysTriedCodes, rows / kRowsPerTriedCode))) {
    return std::nullopt;
  }
  try {
    if (!is_known) TryEachCode(column);
  } catch (const duckdb::Exception&) {
    NoteFallback("trying each code", embedded::CurrentDuckDbError(), Expected::kFaultsAndRefusals);
    fails_ = true;
    return std::nullopt;
  }
  domain_meaning_ = meaning;
  CodeChoice choice = ChooseCodes(codes_);
  choice.has_null = null_code_passes_;
  return choice;
}

void CodeTrial::TryEachCode(const Column& column) {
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
    const size_t passing = test_(domain_terms_, domain_batch_, positions_.get());
    for (size_t i = 0; i < passing; ++i) {
      const size_t code = first + positions_.get()[i];
      null_code_passes_ = code == codes;
      if (code < codes) bits[code / 64] |= uint64_t{1} << (code % 64);
    }
  }
  codes_ = IntegerBits::Of(bits, 0);
}

}  // namespace varve::exec::kernels
