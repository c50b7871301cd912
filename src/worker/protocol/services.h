#pragma once

// What a worker serves on its port. The messages are in handover.proto, schedule/messages.proto and
// exec/shuffle/shuffle.proto.
namespace varve::worker {

inline constexpr const char* kScanService = "scan";
inline constexpr const char* kChunkService = "chunk";
inline constexpr const char* kHandoverService = "handover";
inline constexpr const char* kSliceService = "slice";
inline constexpr const char* kSegmentService = "segment";
inline constexpr const char* kUsageService = "usage";
inline constexpr const char* kDeletedFilesService = "deleted-files";
// The other way round: a worker sends a write's ticket to its coordinator and gets a new file's ID, both in decimal.
inline constexpr const char* kFileNameService = "file-name";
// So is this: a worker sends FileIds to any coordinator, and gets those that are retired.
inline constexpr const char* kRetiredFilesService = "retired-files";

}  // namespace varve::worker
