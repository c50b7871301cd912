#pragma once

#include <string_view>

// The types of a client's messages.
namespace varve::pgwire {

inline constexpr char kBind = 'B';
inline constexpr char kClose = 'C';
inline constexpr char kDescribe = 'D';
inline constexpr char kExecute = 'E';
inline constexpr char kFunctionCall = 'F';
inline constexpr char kFlush = 'H';
inline constexpr char kParse = 'P';
inline constexpr char kQuery = 'Q';
inline constexpr char kSync = 'S';
inline constexpr char kTerminate = 'X';
inline constexpr std::string_view kKnownTypes = "BCDEFHPQSXcdf";

}  // namespace varve::pgwire
