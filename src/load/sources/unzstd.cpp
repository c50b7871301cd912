#include "load/sources/unzstd.h"

#include <zstd.h>
#include <zstd_errors.h>

#include <algorithm>
#include <memory>
#include <new>
#include <string>

#include "base/files.h"

namespace varve::load {

bool IsZstd(const std::filesystem::path& file) {
  const File input(file, O_RDONLY);
  uint32_t magic = 0;
  input.ReadAt(0, {reinterpret_cast<char*>(&magic), std::min<uint64_t>(sizeof magic, input.Size())});
  return magic == ZSTD_MAGICNUMBER || (magic & ZSTD_MAGIC_SKIPPABLE_MASK) == ZSTD_MAGIC_SKIPPABLE_START;
}

void Unzstd(const std::filesystem::path& from, const std::filesystem::path& to, const Cancellation& cancel) {
  const std::unique_ptr<ZSTD_DCtx, size_t (*)(ZSTD_DCtx*)> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  if (!context) throw std::bad_alloc();
  const File input(from, O_RDONLY);
  File output = File::Scratch(to);
  std::string packed;
  std::string plain(ZSTD_DStreamOutSize(), '\0');
  size_t missing = 0;
  for (uint64_t offset = 0, size = input.Size(); offset < size; offset += packed.size()) {
    packed.resize(std::min<uint64_t>(ZSTD_DStreamInSize(), size - offset));
    input.ReadAt(offset, packed);
    // A frame's last byte is not taken before all its output has been given.
    for (ZSTD_inBuffer in{packed.data(), packed.size(), 0}; in.pos < in.size;) {
      cancel.ThrowIfCanceled();
      ZSTD_outBuffer out{plain.data(), plain.size(), 0};
      missing = ZSTD_decompressStream(context.get(), &out, &in);
      if (ZSTD_getErrorCode(missing) == ZSTD_error_memory_allocation) throw std::bad_alloc();
      if (ZSTD_getErrorCode(missing) == ZSTD_error_frameParameter_windowTooLarge) {
        throw Error(sqlstate::kBadFile, "its zstd window is over 128 MB; pack it with --long=27 at most");
      }
      if (ZSTD_isError(missing) != 0)
        throw Error(sqlstate::kBadFile, "its zstd data is damaged, or other bytes follow it");
      output.Write({plain.data(), out.pos});
    }
  }
  if (missing != 0) throw Error(sqlstate::kBadFile, "its zstd data is cut short, or other bytes follow it");
}

}  // namespace varve::load
