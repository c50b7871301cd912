#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "base/cancel.h"

namespace varve::load {

inline constexpr std::string_view kEncodingAdvice =
    "if it is not UTF-8, name its encoding, as with --encoding windows-1252 (ENCODING in COPY)";

// Throws 22023 unless it is an encoding's usual name, such as windows-1252, or PostgreSQL's, such as WIN1252.
void CheckEncoding(const std::string& name);

// Writes the file again in UTF-8. Throws 22P04 for bytes that the encoding lacks.
void Transcode(const std::filesystem::path& from, const std::string& encoding, const std::filesystem::path& to,
               const Cancellation& cancel);

}  // namespace varve::load
