#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

// Drops the bits that are zero in every 64-bit word of a block. For arrays of narrow codes, of any width, that is bit
// packing, and undoing it costs less than reading and checking the bytes that it saves.
namespace varve::cache {

// Empty if it would save little, or this CPU has no fast way.
std::optional<std::string> Pack(std::string_view content);
// `content` has the original size. False if `packed` does not fill it exactly.
bool Unpack(std::string_view packed, std::span<char> content);

}  // namespace varve::cache
