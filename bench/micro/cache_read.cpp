// Times a warm read of a cached chunk, as shipped and in the ways that were rejected. The reader touches every cache
// line of the chunk, and the files are in the page cache.

#include <fmt/format.h>
#include <sys/mman.h>

#include <atomic>
#include <functional>
#include <random>
#include <thread>
#include <vector>

#include "base/crypto.h"
#include "base/files.h"
#include "base/hash.h"
#include "base/time.h"
#include "cache/disk_cache.h"

namespace varve {
namespace {

constexpr uint64_t kWorkingSetBytes = 512 << 20;
constexpr uint64_t kMaxChunks = 8192;
constexpr Duration kRunTime = 700ms;

using Read = std::function<uint64_t(size_t chunk)>;

uint64_t Consume(std::string_view bytes) {
  uint64_t sum = 0;
  for (size_t at = 0; at < bytes.size(); at += 64) sum += bytes[at];
  return sum;
}

double MicrosPerRead(const Read& read, size_t chunks, int thread_count) {
  std::atomic<uint64_t> reads = 0;
  std::atomic<uint64_t> keep_alive = 0;
  std::vector<std::jthread> threads(thread_count);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&, end = Now() + kRunTime] {
      std::mt19937_64 random(RandomId());
      uint64_t sum = 0;
      uint64_t count = 0;
      for (; count % 16 != 0 || Now() < end; ++count) sum += read(random() % chunks);
      reads += count;
      keep_alive += sum;
    });
  }
  threads.clear();
  return static_cast<double>(kRunTime.count()) * thread_count / static_cast<double>(reads);
}

std::string_view Map(const File& file, size_t size) {
  return {static_cast<const char*>(mmap(nullptr, size, PROT_READ, MAP_SHARED, file.descriptor(), 0)), size};
}

void Unmap(std::string_view mapped) { munmap(const_cast<char*>(mapped.data()), mapped.size()); }

void Compare(size_t size) {
  const size_t chunks = std::min(kWorkingSetBytes / size, kMaxChunks);
  const ScratchDir dir;
  cache::DiskCache on_disk({.dir = dir.path() / "disk", .capacity_bytes = 2 * kWorkingSetBytes, .memory_bytes = 0});
  cache::DiskCache in_memory(
      {.dir = dir.path() / "memory", .capacity_bytes = 2 * kWorkingSetBytes, .memory_bytes = 2 * kWorkingSetBytes});
  std::vector<File> files;
  std::vector<std::string_view> maps;
  for (size_t chunk = 0; chunk < chunks; ++chunk) {
    const cache::Chunk content = cache::Chunk::Of(RandomBytes(size));
    on_disk.Put(std::to_string(chunk), content);
    in_memory.Put(std::to_string(chunk), content);
    files.emplace_back(dir.path() / std::to_string(chunk), O_RDWR | O_CREAT).Write(content.bytes);
    maps.push_back(Map(files.back(), size));
  }

  const auto through = [](cache::DiskCache& cache) {
    return [&cache](size_t chunk) {
      const std::string name = std::to_string(chunk);
      return Consume(cache.Get(name).value().bytes) + cache.Touch(name);
    };
  };
  const auto map_each_time = [&](size_t chunk) {
    const std::string_view mapped = Map(files[chunk], size);
    const uint64_t sum = HashBytes(mapped) + Consume(mapped);
    Unmap(mapped);
    return sum;
  };
  const auto read_open_file = [&](size_t chunk) {
    const auto buffer = std::make_unique_for_overwrite<char[]>(size);
    files[chunk].ReadAt(0, {buffer.get(), size});
    return HashBytes({buffer.get(), size}) + Consume({buffer.get(), size});
  };
  const std::pair<const char*, Read> ways[] = {
      {"kept mmap, checked once", [&](size_t chunk) { return Consume(maps[chunk]); }},
      {"kept mmap, checked each time", [&](size_t chunk) { return HashBytes(maps[chunk]) + Consume(maps[chunk]); }},
      {"new mmap, checked each time", map_each_time},
      {"kept descriptor, pread, check", read_open_file},
      {"shipped: open, pread, check", through(on_disk)},
      {"shipped: memory tier", through(in_memory)}};
  for (const auto& [name, read] : ways) {
    fmt::print("{:5} KB  {:30} {:8.2f} us on 1 thread {:8.2f} us on 8\n", size >> 10, name,
               MicrosPerRead(read, chunks, 1), MicrosPerRead(read, chunks, 8));
  }
  for (const std::string_view mapped : maps) Unmap(mapped);
}

}  // namespace
}  // namespace varve

int main() {
  for (const size_t size : {4 << 10, 128 << 10, 2 << 20}) varve::Compare(size);
}
