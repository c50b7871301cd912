#pragma once

#include <functional>
#include <span>
#include <string>
#include <string_view>

// The folder of a stream of Spark keeps the parts of a batch that failed beside those of its repeat. Only a log tells
// them apart.
namespace varve::load {

inline constexpr std::string_view kStreamLog = "_spark_metadata/";

// The folder that would have the log if this file were such a part, or nothing if it is not named like one.
std::string PossibleStreamLogOf(std::string_view path);

// Throws 55000 if a part is in no batch of the log, whose files have these paths. `read` gives one's content.
void RefuseUncommittedParts(std::span<const std::string> parts, std::span<const std::string> log,
                            const std::function<std::string(const std::string&)>& read);

}  // namespace varve::load
