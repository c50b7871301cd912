// Operators over integers and doubles.

#include <bit>
#include <limits>
#include <utility>

#include "exec/kernels/simd/targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "exec/kernels/simd/arithmetic.cpp"
#include <hwy/foreach_target.h>

#include "exec/kernels/simd/lanes.h"

HWY_BEFORE_NAMESPACE();
namespace varve::exec::kernels::simd::HWY_NAMESPACE {  // NOLINT(modernize-concat-nested-namespaces)
namespace {

void Fill(int64_t value, size_t count, int64_t* out) {
  for (size_t i = 0; i < count; i += kLanes) hn::StoreU(hn::Set(kWide, value), kWide, out + i);
}

void Scale(const int64_t* values, int64_t factor, int64_t offset, size_t count, int64_t* out) {
  for (size_t i = 0; i < count; i += kLanes) {
    const auto product = hn::Mul(hn::LoadU(kWide, values + i), hn::Set(kWide, factor));
    hn::StoreU(hn::Add(product, hn::Set(kWide, offset)), kWide, out + i);
  }
}

void ShiftDown(const int64_t* values, int bits, size_t count, int64_t* out) {
  for (size_t i = 0; i < count; i += kLanes)
    hn::StoreU(hn::ShiftRightSame(hn::LoadU(kWide, values + i), bits), kWide, out + i);
}

void Hash(const int64_t* values, uint64_t mask, size_t count, int64_t* out) {
  constexpr hn::RebindToUnsigned<Wide> kNaturals;
  const auto factor = hn::Set(kNaturals, 0xd6e8feb86659fd93);
  const auto fold = [](auto bits) HWY_ATTR { return hn::Xor(bits, hn::ShiftRight<32>(bits)); };
  for (size_t i = 0; i < count; i += kLanes) {
    const auto bits = hn::And(hn::BitCast(kNaturals, hn::LoadU(kWide, values + i)), hn::Set(kNaturals, mask));
    hn::StoreU(hn::BitCast(kWide, fold(hn::Mul(fold(hn::Mul(fold(bits), factor)), factor))), kWide, out + i);
  }
}

void Apply(Operation operation, const int64_t* left, const int64_t* right, size_t count, int64_t* out) {
  const auto loop = [&](const auto& combine) HWY_ATTR {
    for (size_t i = 0; i < count; i += kLanes) {
      hn::StoreU(combine(hn::LoadU(kWide, left + i), hn::LoadU(kWide, right + i)), kWide, out + i);
    }
  };
  const auto flag = [](auto mask) HWY_ATTR { return hn::IfThenElseZero(mask, hn::Set(kWide, 1)); };
  switch (operation) {
    case Operation::kAdd:
      return loop([](auto a, auto b) HWY_ATTR { return hn::Add(a, b); });
    case Operation::kSubtract:
      return loop([](auto a, auto b) HWY_ATTR { return hn::Sub(a, b); });
    case Operation::kMultiply:
      return loop([](auto a, auto b) HWY_ATTR { return hn::Mul(a, b); });
    case Operation::kDivide:
      std::unreachable();
    case Operation::kTimesSign:
      return loop([](auto a, auto b) HWY_ATTR { return hn::IfNegativeThenElse(b, hn::Neg(a), a); });
    case Operation::kAnd:
      return loop([](auto a, auto b) HWY_ATTR { return hn::And(a, b); });
    case Operation::kOr:
      return loop([](auto a, auto b) HWY_ATTR { return hn::Or(a, b); });
    case Operation::kAndNot:
      return loop([](auto a, auto b) HWY_ATTR { return hn::And(a, hn::Sub(b, hn::Set(kWide, 1))); });
    case Operation::kEqual:
      return loop([&](auto a, auto b) HWY_ATTR { return flag(hn::Eq(a, b)); });
    case Operation::kUnequal:
      return loop([&](auto a, auto b) HWY_ATTR { return flag(hn::Ne(a, b)); });
    case Operation::kLess:
      return loop([&](auto a, auto b) HWY_ATTR { return flag(hn::Lt(a, b)); });
    case Operation::kAtMost:
      return loop([&](auto a, auto b) HWY_ATTR { return flag(hn::Le(a, b)); });
  }
}

// A quotient of two doubles is correctly rounded, so below 2^52 it never reaches the next integer.
void Divide(const int64_t* values, int64_t origin, int64_t divisor, int64_t first, size_t count, int64_t* out) {
  for (size_t i = 0; i < count; i += kLanes) {
    const auto difference = hn::ConvertTo(kReals, hn::Sub(hn::LoadU(kWide, values + i), hn::Set(kWide, origin)));
    const auto quotient = hn::ConvertTo(kWide, hn::Div(difference, hn::Set(kReals, static_cast<double>(divisor))));
    hn::StoreU(hn::Add(quotient, hn::Set(kWide, first)), kWide, out + i);
  }
}

bool Offsets(const int64_t* values, int64_t first, uint64_t size, int64_t otherwise, size_t count, int64_t* out) {
  const hn::RebindToUnsigned<Wide> naturals;
  auto any_outside = hn::MaskFalse(kWide);
  for (size_t i = 0; i < count; i += kLanes) {
    const auto offset = hn::Sub(hn::LoadU(kWide, values + i), hn::Set(kWide, first));
    const auto outside = hn::RebindMask(kWide, hn::Ge(hn::BitCast(naturals, offset), hn::Set(naturals, size)));
    hn::StoreU(hn::IfThenElse(outside, hn::Set(kWide, otherwise), offset), kWide, out + i);
    any_outside = hn::Or(any_outside, hn::And(outside, hn::FirstN(kWide, count - i)));
  }
  return !hn::AllFalse(kWide, any_outside);
}

void Choose(const int64_t* flags, const int64_t* yes, const int64_t* no, size_t count, int64_t* out) {
  for (size_t i = 0; i < count; i += kLanes) {
    const auto chosen = hn::Ne(hn::LoadU(kWide, flags + i), hn::Zero(kWide));
    hn::StoreU(hn::IfThenElse(chosen, hn::LoadU(kWide, yes + i), hn::LoadU(kWide, no + i)), kWide, out + i);
  }
}

Bounds FindBounds(const int64_t* values, size_t count) {
  const auto first = hn::Set(kWide, values[0]);
  auto min = first;
  auto max = first;
  size_t i = 0;
  for (; i + 2 * kLanes <= count; i += 2 * kLanes) {
    const auto a = hn::LoadU(kWide, values + i);
    const auto b = hn::LoadU(kWide, values + i + kLanes);
    min = hn::Min(min, hn::Min(a, b));
    max = hn::Max(max, hn::Max(a, b));
  }
  for (; i < count; i += kLanes) {
    const auto some = hn::IfThenElse(hn::FirstN(kWide, count - i), hn::LoadU(kWide, values + i), first);
    min = hn::Min(min, some);
    max = hn::Max(max, some);
  }
  return {hn::ReduceMin(kWide, min), hn::ReduceMax(kWide, max)};
}

void ApplyToReals(Operation operation, const int64_t* left, const int64_t* right, size_t count, int64_t* out) {
  const auto loop = [&](const auto& combine) HWY_ATTR {
    for (size_t i = 0; i < count; i += kLanes) {
      const auto result =
          combine(hn::BitCast(kReals, hn::LoadU(kWide, left + i)), hn::BitCast(kReals, hn::LoadU(kWide, right + i)));
      hn::StoreU(hn::BitCast(kWide, result), kWide, out + i);
    }
  };
  if (operation == Operation::kAdd) return loop([](auto a, auto b) HWY_ATTR { return hn::Add(a, b); });
  if (operation == Operation::kSubtract) return loop([](auto a, auto b) HWY_ATTR { return hn::Sub(a, b); });
  if (operation == Operation::kMultiply) return loop([](auto a, auto b) HWY_ATTR { return hn::Mul(a, b); });
  if (operation == Operation::kDivide) return loop([](auto a, auto b) HWY_ATTR { return hn::Div(a, b); });
  // NaN equals itself, and is the greatest.
  const auto flag = [](auto mask)
                        HWY_ATTR { return hn::IfThenElseZero(hn::RebindMask(kWide, mask), hn::Set(kWide, 1)); };
  const auto equal = [](auto a, auto b) HWY_ATTR { return hn::Or(hn::Eq(a, b), hn::And(hn::IsNaN(a), hn::IsNaN(b))); };
  const auto at_most = [](auto a, auto b) HWY_ATTR { return hn::Or(hn::Le(a, b), hn::IsNaN(b)); };
  if (operation == Operation::kEqual) return loop([&](auto a, auto b) HWY_ATTR { return flag(equal(a, b)); });
  if (operation == Operation::kUnequal)
    return loop([&](auto a, auto b) HWY_ATTR { return flag(hn::Not(equal(a, b))); });
  if (operation == Operation::kAtMost) return loop([&](auto a, auto b) HWY_ATTR { return flag(at_most(a, b)); });
  loop([&](auto a, auto b) HWY_ATTR { return flag(hn::Not(at_most(b, a))); });
}

template <typename Map>
HWY_INLINE void MapReals(const int64_t* values, size_t count, int64_t* out, const Map& map) {
  for (size_t i = 0; i < count; i += kLanes) {
    hn::StoreU(hn::BitCast(kWide, map(hn::BitCast(kReals, hn::LoadU(kWide, values + i)))), kWide, out + i);
  }
}

void ApplyFunction(RealFunction function, const int64_t* values, size_t count, int64_t* out) {
  switch (function) {
    case RealFunction::kAbs:
      return MapReals(values, count, out, [](auto x) HWY_ATTR { return hn::Abs(x); });
    case RealFunction::kNegate:
      return MapReals(values, count, out, [](auto x) HWY_ATTR { return hn::Neg(x); });
    case RealFunction::kRoot:
      return MapReals(values, count, out, [](auto x) HWY_ATTR { return hn::Sqrt(x); });
    case RealFunction::kToFloat:
      return MapReals(values, count, out, [](auto x) HWY_ATTR {
        return hn::PromoteTo(kReals, hn::DemoteTo(hn::Rebind<float, Wide>(), x));
      });
    case RealFunction::kToInteger:
      return MapReals(values, count, out, [](auto x) HWY_ATTR { return hn::ConvertTo(kWide, x); });
  }
}

void RoundReals(Rounding rounding, const int64_t* values, size_t count, int64_t* out) {
  // Highway's loops for the baseline lose the sign of a zero.
  const auto round = [&](const auto& to_whole) HWY_ATTR {
    MapReals(values, count, out, [&](auto x) HWY_ATTR { return hn::CopySign(to_whole(x), x); });
  };
  switch (rounding) {
    case Rounding::kDown:
      return round([](auto x) HWY_ATTR { return hn::Floor(x); });
    case Rounding::kUp:
      return round([](auto x) HWY_ATTR { return hn::Ceil(x); });
    case Rounding::kToZero:
      return round([](auto x) HWY_ATTR { return hn::Trunc(x); });
    case Rounding::kHalfEven:
      return round([](auto x) HWY_ATTR { return hn::Round(x); });
    case Rounding::kHalfAway:
      return round([](auto x) HWY_ATTR {
        const auto whole = hn::Trunc(hn::Abs(x));
        const auto carries = hn::Ge(hn::Sub(hn::Abs(x), whole), hn::Set(kReals, 0.5));
        return hn::Add(whole, hn::IfThenElseZero(carries, hn::Set(kReals, 1)));
      });
  }
}

bool RealsLieWithin(const int64_t* values, double min, double max, size_t count) {
  auto any_outside = hn::MaskFalse(kReals);
  for (size_t i = 0; i < count; i += kLanes) {
    const auto x = hn::BitCast(kReals, hn::LoadU(kWide, values + i));
    const auto inside = hn::And(hn::Ge(x, hn::Set(kReals, min)), hn::Le(x, hn::Set(kReals, max)));
    any_outside = hn::Or(any_outside, hn::AndNot(inside, hn::FirstN(kReals, count - i)));
  }
  return hn::AllFalse(kReals, any_outside);
}

void WidenFloats(const int64_t* values, size_t count, int64_t* out) {
  MapReals(values, count, out, [](auto x) HWY_ATTR {
    const auto bits = hn::TruncateTo(hn::Rebind<uint32_t, Wide>(), hn::BitCast(hn::RebindToUnsigned<Wide>(), x));
    return hn::PromoteTo(kReals, hn::BitCast(hn::Rebind<float, Wide>(), bits));
  });
}

void ToReals(const int64_t* values, double divisor, size_t count, int64_t* out) {
  for (size_t i = 0; i < count; i += kLanes) {
    const auto real = hn::ConvertTo(kReals, hn::LoadU(kWide, values + i));
    hn::StoreU(hn::BitCast(kWide, divisor == 1 ? real : hn::Div(real, hn::Set(kReals, divisor))), kWide, out + i);
  }
}

void OrderReals(const int64_t* values, bool joins_zeros, size_t count, int64_t* out) {
  const auto zero = hn::Set(kReals, joins_zeros ? 0.0 : -0.0);
  const auto nan = hn::Set(kWide, std::bit_cast<int64_t>(std::numeric_limits<double>::quiet_NaN()));
  for (size_t i = 0; i < count; i += kLanes) {
    const auto real = hn::Add(hn::BitCast(kReals, hn::LoadU(kWide, values + i)), zero);
    const auto bits = hn::BitCast(kWide, real);
    const auto order = hn::Xor(bits, hn::And(hn::BroadcastSignBit(bits), hn::Set(kWide, INT64_MAX)));
    hn::StoreU(hn::IfThenElse(hn::RebindMask(kWide, hn::IsNaN(real)), nan, order), kWide, out + i);
  }
}

}  // namespace
}  // namespace varve::exec::kernels::simd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace varve::exec::kernels::simd {

HWY_EXPORT(Apply);
HWY_EXPORT(Fill);
HWY_EXPORT(Scale);
HWY_EXPORT(ShiftDown);
HWY_EXPORT(Divide);
HWY_EXPORT(Hash);
HWY_EXPORT(Offsets);
HWY_EXPORT(Choose);
HWY_EXPORT(FindBounds);
HWY_EXPORT(ApplyToReals);
HWY_EXPORT(ApplyFunction);
HWY_EXPORT(RoundReals);
HWY_EXPORT(RealsLieWithin);
HWY_EXPORT(WidenFloats);
HWY_EXPORT(ToReals);
HWY_EXPORT(OrderReals);

void Apply(Operation operation, const int64_t* left, const int64_t* right, size_t count, int64_t* out) {
  HWY_DYNAMIC_DISPATCH(Apply)(operation, left, right, count, out);
}
void Fill(int64_t value, size_t count, int64_t* out) { HWY_DYNAMIC_DISPATCH(Fill)(value, count, out); }
void Scale(const int64_t* values, int64_t factor, int64_t offset, size_t count, int64_t* out) {
  HWY_DYNAMIC_DISPATCH(Scale)(values, factor, offset, count, out);
}
void ShiftDown(const int64_t* values, int bits, size_t count, int64_t* out) {
  HWY_DYNAMIC_DISPATCH(ShiftDown)(values, bits, count, out);
}
void Hash(const int64_t* values, uint64_t mask, size_t count, int64_t* out) {
  HWY_DYNAMIC_DISPATCH(Hash)(values, mask, count, out);
}
void Divide(const int64_t* values, int64_t origin, int64_t divisor, int64_t first, size_t count, int64_t* out) {
  HWY_DYNAMIC_DISPATCH(Divide)(values, origin, divisor, first, count, out);
}
bool Offsets(const int64_t* values, int64_t first, uint64_t size, int64_t otherwise, size_t count, int64_t* out) {
  return HWY_DYNAMIC_DISPATCH(Offsets)(values, first, size, otherwise, count, out);
}
void Choose(const int64_t* flags, const int64_t* yes, const int64_t* no, size_t count, int64_t* out) {
  HWY_DYNAMIC_DISPATCH(Choose)(flags, yes, no, count, out);
}
Bounds FindBounds(const int64_t* values, size_t count) { return HWY_DYNAMIC_DISPATCH(FindBounds)(values, count); }
void ApplyToReals(Operation operation, const int64_t* left, const int64_t* right, size_t count, int64_t* out) {
  HWY_DYNAMIC_DISPATCH(ApplyToReals)(operation, left, right, count, out);
}
void ApplyToReals(RealFunction function, const int64_t* values, size_t count, int64_t* out) {
  HWY_DYNAMIC_DISPATCH(ApplyFunction)(function, values, count, out);
}
void RoundReals(Rounding rounding, const int64_t* values, size_t count, int64_t* out) {
  HWY_DYNAMIC_DISPATCH(RoundReals)(rounding, values, count, out);
}
bool RealsLieWithin(const int64_t* values, double min, double max, size_t count) {
  return HWY_DYNAMIC_DISPATCH(RealsLieWithin)(values, min, max, count);
}
void WidenFloats(const int64_t* values, size_t count, int64_t* out) {
  HWY_DYNAMIC_DISPATCH(WidenFloats)(values, count, out);
}
void ToReals(const int64_t* values, double divisor, size_t count, int64_t* out) {
  HWY_DYNAMIC_DISPATCH(ToReals)(values, divisor, count, out);
}
void OrderReals(const int64_t* values, bool joins_zeros, size_t count, int64_t* out) {
  HWY_DYNAMIC_DISPATCH(OrderReals)(values, joins_zeros, count, out);
}

}  // namespace varve::exec::kernels::simd
#endif
