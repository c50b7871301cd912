#pragma once

// The functions of numbers that PostgreSQL's dialect leaves in a plan, beside DuckDB's own.
namespace varve::sql::dialect {

// As /, // and %, but a divisor of zero is an error.
constexpr const char* kCheckedDivide = "checked_divide";
constexpr const char* kCheckedIntegerDivide = "checked_integer_divide";
constexpr const char* kCheckedRemainder = "checked_remainder";

// These take integers and decimals of any size, and round to the places of the call's type.
constexpr const char* kNumericMultiply = "numeric_multiply";
constexpr const char* kNumericDivide = "numeric_divide";

constexpr const char* kNumericOfFloat = "numeric_of_float";
constexpr const char* kRoundHalfEven = "round_half_even";
constexpr const char* kIntervalMicros = "interval_micros";

// It has the states of avg.
constexpr const char* kNumericAverage = "numeric_avg";
// (decimal, its places) gives the places of a variance, which are also those of its root.
constexpr const char* kPlacesOfSampleVariance = "places_of_var_samp";
constexpr const char* kPlacesOfPopulationVariance = "places_of_var_pop";
// What either average gives for an exact sum and its count. The third argument has the type of the result.
constexpr const char* kAverageOfSum = "varve_average_of_sum";

}  // namespace varve::sql::dialect
