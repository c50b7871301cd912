#pragma once

#include <expected>
#include <functional>
#include <optional>
#include <span>
#include <string>

#include "base/cancel.h"
#include "base/files.h"
#include "load/sources/input.h"
#include "store/object_store.h"

// Bringing a load's input to the local disk, and recognising it again.
namespace varve::load {

// Calls `add_file` in the objects' order, and fills what it gives with up to `bytes_in_flight` on their way. Stops at
// an object that no longer has the content that was listed, and returns its position.
[[nodiscard]] std::optional<size_t> Download(store::ObjectStore& bucket, std::span<const store::ObjectInfo> objects,
                                             const std::function<File(const store::ObjectInfo&)>& add_file,
                                             uint64_t bytes_in_flight, const Cancellation& cancel);

// Of the file's content and its partition folders, whatever its other names.
std::string Fingerprint(const InputFile& input);
// Those that the objects would have once downloaded, or the position of one that has changed. It needs no disk.
std::expected<std::vector<std::string>, size_t> Fingerprints(
    store::ObjectStore& bucket, std::span<const store::ObjectInfo> objects,
    const std::function<std::string(const store::ObjectInfo&)>& name_of, uint64_t bytes_in_flight,
    const Cancellation& cancel);

}  // namespace varve::load
