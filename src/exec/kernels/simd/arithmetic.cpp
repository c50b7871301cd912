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
  for (size_t i = 0; i < count; i += kLanes) {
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
  loop([](auto a, auto b) HWY_ATTR { return hn::Div(a, b); });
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
HWY_EXPORT(Scale);
HWY_EXPORT(ShiftDown);
HWY_EXPORT(Divide);
HWY_EXPORT(Offsets);
HWY_EXPORT(Choose);
HWY_EXPORT(FindBounds);
HWY_EXPORT(ApplyToReals);
HWY_EXPORT(ToReals);
HWY_EXPORT(OrderReals);

void Apply(Operation operation, const int64_t* left, const int64_t* right, size_t count, int64_t* out) {
  HWY_DYNAMIC_DISPATCH(Apply)(operation, left, right, count, out);
}
void Scale(const int64_t* values, int64_t factor, int64_t offset, size_t count, int64_t* out) {
  HWY_DYNAMIC_DISPATCH(Scale)(values, factor, offset, count, out);
}
void ShiftDown(const int64_t* values, int bits, size_t count, int64_t* out) {
  HWY_DYNAMIC_DISPATCH(ShiftDown)(values, bits, count, out);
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
void ToReals(const int64_t* values, double divisor, size_t count, int64_t* out) {
  HWY_DYNAMIC_DISPATCH(ToReals)(values, divisor, count, out);
}
void OrderReals(const int64_t* values, bool joins_zeros, size_t count, int64_t* out) {
  HWY_DYNAMIC_DISPATCH(OrderReals)(values, joins_zeros, count, out);
}

}  // namespace varve::exec::kernels::simd
#endif
