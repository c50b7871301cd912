#include "load/values/parquet_values.h"

#include <duckdb/common/types/decimal.hpp>

#include <boost/multiprecision/cpp_int.hpp>

#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "embedded/jsonb.h"
#include "load/support/names.h"
#include "load/support/vector_leaves.h"
#include "load/values/exact_cast.h"
#include "load/values/julian.h"

namespace varve::load {
namespace {

using duckdb::FlatVector;
using duckdb::idx_t;
using duckdb::LogicalType;
using duckdb::LogicalTypeId;
using duckdb::PhysicalType;
using duckdb::string_t;
using duckdb::Vector;
using Kind = LeafForm::Kind;
using Zone = LeafForm::Zone;
using Read = std::expected<Vector, std::string>;

constexpr int64_t kNanosPerMicro = 1000;
constexpr int64_t kJulianDayOf1970 = 2'440'588;
constexpr size_t kMostDecimalDigits = duckdb::Decimal::MAX_WIDTH_DECIMAL;
constexpr size_t kLongestDecimalBytes = 512;  // PostgreSQL's widest has 416.

constexpr size_t kMagnitudeBits = 8 * kLongestDecimalBytes + 1;
using Magnitude = boost::multiprecision::number<
    boost::multiprecision::cpp_int_backend<kMagnitudeBits, kMagnitudeBits, boost::multiprecision::unsigned_magnitude>>;

bool IsPeriod(const LeafForm& leaf) {
  return leaf.kind == Kind::kPeriodOfMonths || leaf.kind == Kind::kPeriodOfSeconds;
}

// Without a survey of the values.
LogicalType UsualType(const LeafForm& leaf, const LogicalType& stored) {
  if (leaf.kind == Kind::kTimeNanos) return LogicalType::TIME;
  if (leaf.zone == Zone::kStated || leaf.zone == Zone::kImplied) return LogicalType::TIMESTAMP_TZ;
  if (leaf.kind == Kind::kInt96) return LogicalType::TIMESTAMP;
  if (leaf.kind == Kind::kMonths || leaf.kind == Kind::kDuration) return LogicalType::INTERVAL;
  if (leaf.kind == Kind::kPeriodOfSeconds && leaf.scale < duckdb::Interval::SECS_PER_DAY) return LogicalType::TIMESTAMP;
  if (IsPeriod(leaf)) return LogicalType::DATE;
  if (leaf.kind == Kind::kInt128) return LogicalType::HUGEINT;
  if (leaf.kind == Kind::kUint128) return LogicalType::UHUGEINT;
  return leaf.kind == Kind::kWideDecimal ? LogicalType::VARCHAR : stored;
}

LogicalType ListLike(const LogicalType& list_or_map, const LogicalType& element) {
  return list_or_map.id() == LogicalTypeId::MAP ? LogicalType::MAP(element) : LogicalType::LIST(element);
}

// Calls visit(row) for each row of the flat `from` that is not NULL, and gives `to` the same NULLs.
void ForEachRow(Vector& from, idx_t count, Vector& to, const auto& visit) {
  const duckdb::ValidityMask& validity = FlatVector::Validity(from);
  FlatVector::Validity(to).Copy(validity, count);
  for (idx_t row = 0; row < count; ++row) {
    if (validity.RowIsValid(row)) visit(row);
  }
}

std::string DecimalText(const string_t& bytes, size_t scale) {
  if (bytes.GetSize() == 0 || std::max<size_t>(bytes.GetSize(), scale / 2) > kLongestDecimalBytes) {
    throw Error(sqlstate::kBadFile, "it has a decimal of {} bytes and {} places", bytes.GetSize(), scale);
  }
  const auto* first = reinterpret_cast<const uint8_t*>(bytes.GetData());
  Magnitude size;
  import_bits(size, first, first + bytes.GetSize());
  const bool is_negative = *first >= 0x80;
  if (is_negative) size = (Magnitude(1) << (8 * bytes.GetSize())) - size;
  std::string text = fmt::format("{:0>{}}", size.str(), scale + 1);
  if (scale > 0) text.insert(text.size() - scale, ".");
  return is_negative ? "-" + text : text;
}

std::string_view WithoutPadding(std::string_view number) {
  if (!number.contains('.')) return number;
  number = number.substr(0, number.find_last_not_of('0') + 1);
  return number.substr(0, number.find_last_not_of('.') + 1);
}

bool IsInfinite(int64_t time) { return time == INT64_MAX || time == -INT64_MAX; }

// Times as microseconds, and the nanoseconds after those.
struct SplitTimes {
  SplitTimes(Vector& stored, idx_t count, const LeafForm& leaf, const LogicalType& type, const std::string& writer_zone)
      : micros(type, count), nanos(count) {
    auto* out = FlatVector::GetData<int64_t>(micros);
    const auto split = [&](idx_t row, int64_t nanoseconds) {
      const int64_t rest = (nanoseconds % kNanosPerMicro + kNanosPerMicro) % kNanosPerMicro;
      nanos[row] = static_cast<uint16_t>(rest);
      has_nanos |= rest != 0;
      return nanoseconds / kNanosPerMicro - (nanoseconds < 0 && rest != 0 ? 1 : 0);
    };
    JulianInstants calendar(writer_zone);
    ForEachRow(stored, count, micros, [&](idx_t row) {
      if (leaf.kind == Kind::kInt96) {
        const auto* bytes = duckdb::const_data_ptr_cast(FlatVector::GetData<string_t>(stored)[row].GetData());
        // Spark's own sums wrap around for the last few thousand years that it can hold.
        const uint64_t days = duckdb::Load<int32_t>(bytes + sizeof(int64_t)) - kJulianDayOf1970;
        out[row] =
            static_cast<int64_t>(days * duckdb::Interval::MICROS_PER_DAY + split(row, duckdb::Load<int64_t>(bytes)));
      } else {
        const int64_t value = FlatVector::GetData<int64_t>(stored)[row];
        out[row] = leaf.kind == Kind::kMicros || IsInfinite(value) ? value : split(row, value);
      }
      if (leaf.is_julian) out[row] = calendar.ToGregorian(out[row]);
    });
  }

  Vector micros;
  std::vector<uint16_t> nanos;
  bool has_nanos = false;
};

std::string WithNanoseconds(std::string time, int nanos) {
  constexpr size_t kPlaces = 6;
  const size_t point = time.find(':') + std::string_view(":MM:SS").size();
  if (!time.substr(point).starts_with('.')) time.insert(point, ".");
  const size_t end = std::min(time.size(), time.find_first_not_of("0123456789", point + 1));
  return time.insert(end, fmt::format("{}{:03}", std::string(point + 1 + kPlaces - end, '0'), nanos));
}

// Empty if an interval cannot hold it.
std::optional<int64_t> DurationMicros(int64_t units, uint32_t places) {
  constexpr uint32_t kMicrosecondPlaces = 6;
  if (places > kMicrosecondPlaces)
    return units % kNanosPerMicro == 0 ? std::optional(units / kNanosPerMicro) : std::nullopt;
  for (; places < kMicrosecondPlaces; ++places) {
    if (__builtin_mul_overflow(units, 10, &units)) return std::nullopt;
  }
  return units;
}

// In microseconds from 1970.
std::optional<int64_t> StartOfPeriod(int64_t number, const LeafForm& leaf) {
  using namespace std::chrono;
  constexpr years kFarthest{30'000};
  const __int128_t units = __int128_t{number} * leaf.scale + leaf.origin;
  const int64_t most = leaf.kind == Kind::kPeriodOfMonths ? months(kFarthest).count() : seconds(kFarthest).count();
  if (units < -most || units > most) return std::nullopt;
  const auto count = static_cast<int64_t>(units);
  if (leaf.kind == Kind::kPeriodOfSeconds) return microseconds(seconds(count)).count();
  return microseconds(sys_days(1970y / January / 1 + months(count)).time_since_epoch()).count();
}

class LeafReader {
 public:
  LeafReader(duckdb::ClientContext& context, const ValueForm& form) : context_(context), form_(form) {}

  // `wanted` is INVALID where the table's type has no such place.
  Read Any(Vector& stored, idx_t count, const LogicalType& wanted) {
    if (count > 0) stored.Flatten(count);
    if (stored.GetType().InternalType() == PhysicalType::STRUCT) return Struct(stored, count, wanted);
    if (stored.GetType().InternalType() == PhysicalType::LIST) return List(stored, count, wanted);
    const LeafForm& leaf = form_.leaves.at(next_leaf_++);
    if (stored.GetType().id() == LogicalTypeId::VARCHAR && wanted == LogicalType::BLOB) return TextAsBytes(stored);
    if (leaf.kind == Kind::kPlain) return Vector(stored);
    // JSON could hold the stored count as well as the value, but the count alone has lost its unit.
    const bool is_count = leaf.kind == Kind::kDuration || leaf.kind == Kind::kMonths || IsPeriod(leaf);
    const bool is_json = wanted.IsJSONType() || embedded::IsJsonb(wanted);
    const bool has_place = wanted.id() != LogicalTypeId::INVALID && !wanted.IsNested() && !(is_count && is_json);
    const LogicalType type = has_place ? wanted : UsualType(leaf, stored.GetType());
    if (count == 0) return Vector(type);
    if (leaf.kind == Kind::kBytes) return Cast(stored, count, type);  // A nested cast would make escapes of text.
    if (leaf.kind == Kind::kDuration) {
      return type == LogicalType::INTERVAL ? Intervals(stored, count, leaf) : Cast(stored, count, type);
    }
    // The tables that earlier releases made of these go on getting their numbers.
    if (leaf.kind == Kind::kMonths)
      return type == LogicalType::INTERVAL ? Months(stored, count) : Cast(stored, count, type);
    if (IsPeriod(leaf))
      return type.IsTemporal() ? StartsOfPeriods(stored, count, leaf, type) : Cast(stored, count, type);
    if (leaf.kind == Kind::kInt128 || leaf.kind == Kind::kUint128) return WideIntegers(stored, count, leaf, type);
    if (leaf.kind == Kind::kWideDecimal) return Decimals(stored, count, leaf, type);
    if (leaf.kind == Kind::kTimeInUtc || leaf.kind == Kind::kTimeNanos) return TimesOfDay(stored, count, leaf, type);
    return leaf.kind == Kind::kDate ? JulianDates(stored, count, type) : Times(stored, count, leaf, type);
  }

 private:
  Read Cast(Vector& values, idx_t count, const LogicalType& type) {
    Vector result(type, count);
    if (auto problem = TryCastExactly(context_, values, result, count)) return std::unexpected(*std::move(problem));
    result.Flatten(count);
    return result;
  }

  // A cast would read escapes in it.
  static Vector TextAsBytes(Vector& texts) {
    Vector bytes(LogicalType::BLOB, nullptr);
    bytes.Reinterpret(texts);
    return bytes;
  }

  Read Struct(Vector& stored, idx_t count, const LogicalType& wanted) {
    auto types = duckdb::StructType::GetChildTypes(stored.GetType());
    std::vector<Vector> fields;
    fields.reserve(types.size());
    for (auto& [name, type] : types) {
      LogicalType place;
      // The cast that follows matches only the case of ASCII letters.
      if (const auto found = FindField(name, wanted))
        std::tie(name, place) = duckdb::StructType::GetChildTypes(wanted)[*found];
      Read field = Any(*duckdb::StructVector::GetEntries(stored)[fields.size()], count, place);
      if (!field) return field;
      type = fields.emplace_back(*std::move(field)).GetType();
    }
    if (const duckdb::case_insensitive_set_t names(std::from_range, types | std::views::keys);
        names.size() < types.size()) {
      return std::unexpected("has two fields that differ only in letter case");
    }
    Vector result(LogicalType::STRUCT(std::move(types)), std::max<idx_t>(count, 1));
    for (size_t i = 0; i < fields.size(); ++i) duckdb::StructVector::GetEntries(result)[i]->Reference(fields[i]);
    FlatVector::Validity(result).Copy(FlatVector::Validity(stored), count);
    return result;
  }

  Read List(Vector& stored, idx_t count, const LogicalType& wanted) {
    const LogicalType place = wanted.InternalType() == PhysicalType::LIST ? duckdb::ListType::GetChildType(wanted)
                              : wanted.id() == LogicalTypeId::ARRAY       ? duckdb::ArrayType::GetChildType(wanted)
                                                                          : LogicalType();
    const idx_t size = duckdb::ListVector::GetListSize(stored);
    Vector& entry = duckdb::ListVector::GetEntry(stored);
    const bool is_field = form_.has_old_lists && IsWantedAsItsField(entry.GetType(), place);
    Read elements = Any(is_field ? *duckdb::StructVector::GetEntries(entry)[0] : entry, size, place);
    if (!elements) return elements;
    Vector result(ListLike(stored.GetType(), elements->GetType()), std::max<idx_t>(count, 1));
    duckdb::ListVector::Append(result, *elements, size);
    std::copy_n(duckdb::ListVector::GetData(stored), count, duckdb::ListVector::GetData(result));
    FlatVector::Validity(result).Copy(FlatVector::Validity(stored), count);
    return result;
  }

  Read Decimals(Vector& stored, idx_t count, const LeafForm& leaf, const LogicalType& type) {
    Vector texts(LogicalType::VARCHAR, count);
    ForEachRow(stored, count, texts, [&](idx_t row) {
      const std::string full = DecimalText(FlatVector::GetData<string_t>(stored)[row], leaf.scale);
      const std::string_view text = type.IsNumeric() ? WithoutPadding(full) : full;
      FlatVector::GetData<string_t>(texts)[row] = duckdb::StringVector::AddString(texts, text.data(), text.size());
    });
    return Cast(texts, count, type);
  }

  Read WideIntegers(Vector& stored, idx_t count, const LeafForm& leaf, const LogicalType& type) {
    if (type == LogicalType::BLOB) return Vector(stored);  // As in the tables that earlier releases made of them.
    Vector numbers(UsualType(leaf, stored.GetType()), count);
    ForEachRow(stored, count, numbers, [&](idx_t row) {
      // Both are little-endian.
      const string_t& bytes = FlatVector::GetData<string_t>(stored)[row];
      std::copy_n(bytes.GetData(), sizeof(duckdb::hugeint_t),
                  FlatVector::GetData(numbers) + row * sizeof(duckdb::hugeint_t));
    });
    return Cast(numbers, count, type);
  }

  static Read Intervals(Vector& stored, idx_t count, const LeafForm& leaf) {
    Vector intervals(LogicalType::INTERVAL, count);
    bool fits = true;
    ForEachRow(stored, count, intervals, [&](idx_t row) {
      const auto micros = DurationMicros(FlatVector::GetData<int64_t>(stored)[row], leaf.scale);
      fits &= micros.has_value();
      FlatVector::GetData<duckdb::interval_t>(intervals)[row] = {.months = 0, .days = 0, .micros = micros.value_or(0)};
    });
    if (!fits) return std::unexpected("does not fit INTERVAL: it is too long, or has nanoseconds");
    return intervals;
  }

  static Read Months(Vector& stored, idx_t count) {
    Vector intervals(LogicalType::INTERVAL, count);
    ForEachRow(stored, count, intervals, [&](idx_t row) {
      FlatVector::GetData<duckdb::interval_t>(intervals)[row] = {
          .months = FlatVector::GetData<int32_t>(stored)[row], .days = 0, .micros = 0};
    });
    return intervals;
  }

  Read StartsOfPeriods(Vector& stored, idx_t count, const LeafForm& leaf, const LogicalType& type) {
    Vector starts(LogicalType::TIMESTAMP, count);
    bool fits = true;
    ForEachRow(stored, count, starts, [&](idx_t row) {
      const auto micros = StartOfPeriod(FlatVector::GetData<int64_t>(stored)[row], leaf);
      fits &= micros.has_value();
      FlatVector::GetData<int64_t>(starts)[row] = micros.value_or(0);
    });
    if (!fits) return std::unexpected(fmt::format("does not fit {}: it is out of range", type.ToString()));
    return Cast(starts, count, type);
  }

  Read JulianDates(Vector& stored, idx_t count, const LogicalType& type) {
    Vector dates(LogicalType::DATE, count);
    ForEachRow(stored, count, dates, [&](idx_t row) {
      const int32_t days = FlatVector::GetData<int32_t>(stored)[row];
      FlatVector::GetData<int32_t>(dates)[row] =
          days == -INT32_MAX ? days : static_cast<int32_t>(JulianToGregorian(days));
    });
    return Cast(dates, count, type);
  }

  // A time that states its zone never meets the context's casts between TIME and TIMETZ, which use the session's.
  Read TimesOfDay(Vector& stored, idx_t count, const LeafForm& leaf, const LogicalType& type) {
    const auto in_utc = [&](Vector times, const LogicalType& to) {
      Vector result(to, count);
      duckdb::VectorOperations::DefaultCast(times, result, count);
      return result;
    };
    if (leaf.kind == Kind::kTimeInUtc) {
      if (type.id() != LogicalTypeId::TIME && type.id() != LogicalTypeId::TIME_NS) return Cast(stored, count, type);
      Vector clocks = in_utc(stored, LogicalType::TIME);
      return Cast(clocks, count, type);
    }
    const LeafForm clock{leaf.kind};
    if (leaf.zone == Zone::kNone || type != LogicalType::TIME_TZ) return Times(stored, count, clock, type);
    return Times(stored, count, clock, LogicalType::TIME).transform([&](Vector own) { return in_utc(own, type); });
  }

  Read Times(Vector& stored, idx_t count, const LeafForm& leaf, const LogicalType& type) {
    const bool needs_zone = leaf.kind == Kind::kNanos && leaf.zone != Zone::kNone;
    if (!needs_zone && !leaf.is_julian && type == stored.GetType() && leaf.kind != Kind::kInt96) {
      return Vector(stored);
    }
    // A date or time without a zone gets an instant's clock in UTC, as it does from a text that ends in Z. A cast from
    // TIMESTAMPTZ would give it the session's clock instead.
    const bool is_instant =
        type == LogicalType::TIMESTAMP_TZ ? leaf.zone != Zone::kNone : leaf.zone == Zone::kStated && !type.IsTemporal();
    const LogicalType zoneless = leaf.kind == Kind::kTimeNanos ? LogicalType::TIME : LogicalType::TIMESTAMP;
    SplitTimes times(stored, count, leaf, is_instant ? LogicalType::TIMESTAMP_TZ : zoneless, form_.writer_zone);
    if (type.id() == (leaf.kind == Kind::kTimeNanos ? LogicalTypeId::TIME_NS : LogicalTypeId::TIMESTAMP_NS)) {
      return Cast(times.micros, count, zoneless).and_then([&](Vector local) { return InNanos(local, times, type); });
    }
    const bool is_coarse = type.id() == LogicalTypeId::TIMESTAMP_MS || type.id() == LogicalTypeId::TIMESTAMP_SEC;
    Read result = Cast(times.micros, count, is_coarse ? zoneless : type).and_then([&](Vector cast) {
      return Cast(cast, count, type);
    });
    if (!result || !times.has_nanos) return result;
    if (type != LogicalType::VARCHAR) {
      return std::unexpected(fmt::format("does not fit {}: its nanoseconds would be dropped; {}_NS holds them",
                                         type.ToString(), zoneless.ToString()));
    }
    auto* texts = FlatVector::GetData<string_t>(*result);
    for (idx_t row = 0; row < count; ++row) {
      if (times.nanos[row] == 0) continue;
      texts[row] = duckdb::StringVector::AddString(*result, WithNanoseconds(texts[row].GetString(), times.nanos[row]));
    }
    return result;
  }

  static Read InNanos(Vector& micros, const SplitTimes& times, const LogicalType& type) {
    Vector result(type, times.nanos.size());
    bool fits = true;
    ForEachRow(micros, times.nanos.size(), result, [&](idx_t row) {
      const int64_t value = FlatVector::GetData<int64_t>(micros)[row];
      const __int128_t nanos = __int128_t{value} * kNanosPerMicro + times.nanos[row];
      fits &= IsInfinite(value) || (nanos > -INT64_MAX && nanos < INT64_MAX);
      FlatVector::GetData<int64_t>(result)[row] = IsInfinite(value) ? value : static_cast<int64_t>(nanos);
    });
    if (!fits) return std::unexpected(fmt::format("does not fit {}: it is out of range", type.ToString()));
    return result;
  }

  duckdb::ClientContext& context_;
  const ValueForm& form_;
  size_t next_leaf_ = 0;
};

bool DependsOnValues(const LeafForm& leaf) {
  return leaf.kind == Kind::kWideDecimal || leaf.kind == Kind::kTimeNanos || leaf.kind == Kind::kDuration ||
         (leaf.kind == Kind::kInt96 && leaf.zone == Zone::kNone);
}

// How many values of `given` find a place of their name and shape in `place`.
size_t CountPlaced(const LogicalType& given, const LogicalType& place) {
  if (place.IsJSONType() || embedded::IsJsonb(place)) return 1;
  if ((given.id() == LogicalTypeId::STRUCT) != (place.id() == LogicalTypeId::STRUCT)) return 0;
  if (given.id() != LogicalTypeId::STRUCT) return given.IsNested() == place.IsNested() ? 1 : 0;
  size_t placed = 0;
  for (const auto& [name, type] : duckdb::StructType::GetChildTypes(given)) {
    if (const auto found = FindField(name, place))
      placed += CountPlaced(type, duckdb::StructType::GetChildType(place, *found));
  }
  return placed;
}

}  // namespace

bool IsWantedAsItsField(const LogicalType& element, const LogicalType& place) {
  using duckdb::StructType;
  if (element.id() != LogicalTypeId::STRUCT || StructType::GetChildCount(element) != 1) return false;
  if (place.id() != LogicalTypeId::STRUCT)
    return place.id() != LogicalTypeId::INVALID && !place.IsJSONType() && !embedded::IsJsonb(place);
  if (CountPlaced(StructType::GetChildType(element, 0), place) > CountPlaced(element, place)) return true;
  return !FindField(StructType::GetChildName(element, 0), place);
}

Read ReadLeaves(duckdb::ClientContext& context, Vector& stored, idx_t count, const ValueForm& form,
                const LogicalType& wanted) {
  return LeafReader(context, form).Any(stored, count, wanted);
}

bool LeafSurvey::needs_values() const { return std::ranges::any_of(form_.leaves, DependsOnValues); }

bool LeafSurvey::may_lose() const {
  return std::ranges::any_of(needs_, &Needs::nanoseconds) ||
         std::ranges::any_of(form_.leaves, [](const LeafForm& leaf) {
           return (leaf.kind == Kind::kNanos || leaf.kind == Kind::kInt96) && leaf.zone != Zone::kNone;
         });
}

void LeafSurvey::Add(Vector& stored, idx_t count) {
  size_t next = 0;
  ForEachLeaf(stored, count, [&](Vector& values, idx_t leaf_count) {
    const LeafForm& leaf = form_.leaves.at(next);
    Needs& needs = needs_[next++];
    if (!DependsOnValues(leaf) || leaf_count == 0) return;
    if (leaf.kind == Kind::kDuration) {
      ForEachValue<int64_t>(values, leaf_count,
                            [&](int64_t units) { needs.raw_units |= !DurationMicros(units, leaf.scale); });
      return;
    }
    if (leaf.kind != Kind::kWideDecimal) {
      needs.nanoseconds |= SplitTimes(values, leaf_count, leaf, LogicalType::BIGINT, form_.writer_zone).has_nanos;
      return;
    }
    ForEachValue<string_t>(values, leaf_count, [&](const string_t& bytes) {
      const std::string full = DecimalText(bytes, leaf.scale);
      std::string_view digits = WithoutPadding(full);
      digits.remove_prefix(std::min(digits.size(), digits.find_first_not_of("-0")));
      const size_t whole = std::min(digits.size(), digits.find('.'));
      needs.whole_digits = std::max(needs.whole_digits, whole);
      if (whole < digits.size()) needs.places = std::max(needs.places, digits.size() - whole - 1);
    });
  });
}

LogicalType LeafSurvey::TypeFor(const LogicalType& stored) const {
  size_t next_leaf = 0;
  return form_.leaves.empty() ? stored : TypeFor(stored, next_leaf);
}

LogicalType LeafSurvey::TypeFor(const LogicalType& stored, size_t& next_leaf) const {
  if (stored.InternalType() == PhysicalType::STRUCT) {
    auto fields = duckdb::StructType::GetChildTypes(stored);
    for (auto& [name, type] : fields) type = TypeFor(type, next_leaf);
    return LogicalType::STRUCT(std::move(fields));
  }
  if (stored.IsNested()) return ListLike(stored, TypeFor(duckdb::ListType::GetChildType(stored), next_leaf));
  const LeafForm& leaf = form_.leaves.at(next_leaf);
  const Needs& needs = needs_[next_leaf++];
  if (leaf.kind == Kind::kDuration) return needs.raw_units ? stored : LogicalType::INTERVAL;
  if (needs.nanoseconds) return leaf.kind == Kind::kTimeNanos ? LogicalTypeId::TIME_NS : LogicalTypeId::TIMESTAMP_NS;
  if (leaf.kind != Kind::kWideDecimal || needs.whole_digits + needs.places > kMostDecimalDigits) {
    return UsualType(leaf, stored);
  }
  const size_t room = kMostDecimalDigits - needs.whole_digits;
  const bool keeps_scale = leaf.scale <= std::min(room, kMostDecimalDigits / 2);
  return LogicalType::DECIMAL(kMostDecimalDigits,
                              keeps_scale ? leaf.scale : std::clamp(kUsualPlaces, needs.places, room));
}

}  // namespace varve::load
