#pragma once

#include <filesystem>

#include "base/cancel.h"

namespace varve::load {

// A download may have been unpacked on its way, and have kept its name.
bool IsGzipped(const std::filesystem::path& file);

// Throws 22P04 unless the file is whole gzip members from its first byte to its last.
void Gunzip(const std::filesystem::path& from, const std::filesystem::path& to, const Cancellation& cancel);

}  // namespace varve::load
