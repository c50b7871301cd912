#pragma once

#include <filesystem>

#include "base/cancel.h"

namespace varve::load {

bool IsZstd(const std::filesystem::path& file);

// Throws 22P04 unless the file is whole zstd frames from its first byte to its last.
void Unzstd(const std::filesystem::path& from, const std::filesystem::path& to, const Cancellation& cancel);

}  // namespace varve::load
