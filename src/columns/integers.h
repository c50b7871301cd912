#pragma once

#include "base/packed_bits.h"
#include "embedded/integers.h"

namespace varve::columns {

using embedded::Clamped;
using embedded::ClampedInteger;
using embedded::Int128;
using embedded::IsHeldAsInteger;
using embedded::WithIntegerType;
using varve::WithUnsigned;

}  // namespace varve::columns
