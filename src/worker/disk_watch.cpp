#include "worker/disk_watch.h"

#include <spdlog/spdlog.h>

#include <array>
#include <condition_variable>
#include <mutex>

#include "base/error.h"
#include "base/files.h"

namespace varve::worker {
namespace {

// A busy disk answers sooner, and a mistake costs only repeated work.
constexpr Duration kLongestRead = 2s;
constexpr Duration kLongestWrite = 5s;
constexpr size_t kBlockBytes = 4096;

// Past the page cache, where the file system allows that.
void ProbeReads(const std::filesystem::path& path) {
  File file(path, O_RDWR | O_CREAT);
  alignas(kBlockBytes) std::array<char, kBlockBytes> block{};
  if (file.Size() < block.size()) file.Write({block.data(), block.size()});
  fcntl(file.descriptor(), F_SETFL, O_DIRECT | O_NOATIME);
  file.ReadAt(0, block);
}

// Only into the page cache, as the worker's own writes go.
void ProbeWrites(const std::filesystem::path& path) { File(path, O_WRONLY | O_CREAT).Write("."); }

}  // namespace

DiskWatch::Prober::Prober(std::function<void()> probe)
    : thread_([this, probe = std::move(probe)](const std::stop_token& stop) {
        std::mutex idle;
        for (std::unique_lock lock(idle); !stop.stop_requested();) {
          try {
            probe();
          } catch (const Error& error) {
            spdlog::trace("the disk answered with a failure: {}", error.what());
          }
          periods_without_answer_ = 0;
          std::condition_variable_any().wait_for(lock, stop, 2 * kPeriod, [] { return false; });
        }
      }) {}

DiskWatch::DiskWatch(const std::filesystem::path& dir)
    : reader_(std::bind_front(ProbeReads, dir / "probe")), writer_(std::bind_front(ProbeWrites, dir / "write-probe")) {}

bool DiskWatch::Hangs(const std::function<bool()>& holds_up_work) {
  // Once its work has been taken away, nothing is held up, but the next would be.
  waits_for_writes_ = writer_.IsSilentFor(kLongestWrite) && (waits_for_writes_ || holds_up_work());
  return reader_.IsSilentFor(kLongestRead) || waits_for_writes_;
}

}  // namespace varve::worker
