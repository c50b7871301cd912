#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

// Works on JSON as text, so that each part keeps the spelling that it has. Text that is no JSON gives an error or
// nonsense, but is safe to pass.
namespace varve::embedded::json {

// In the order of jsonb.
enum class Kind : uint8_t { kNull, kString, kNumber, kBoolean, kArray, kObject };

Kind KindOf(std::string_view value);

struct Member {
  std::string_view key;  // In its quotes. Empty in an array.
  std::string_view value;
};

// Empty for anything but an array or an object.
std::vector<Member> MembersOf(std::string_view container);
// The reverse. `space` follows each comma and colon.
std::string Join(Kind container, std::span<const Member> members, std::string_view space = " ");

std::string Quote(std::string_view text);
std::string Unquote(std::string_view string);
bool Spells(std::string_view string, std::string_view text);

// For functions that call themselves for each member. Throws 54001 if `depth` is too great, or gives the next.
int Deeper(int depth);

}  // namespace varve::embedded::json
