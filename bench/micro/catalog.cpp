// Usage: catalog_bench FILES
// Commits a synthetic sales table of that many files, 13 to a version, and times the catalog's work on it.

#include <fmt/format.h>
#include <sys/resource.h>

#include <algorithm>
#include <random>
#include <string>
#include <vector>

#include "../scale/synthetic_files.h"
#include "base/error.h"
#include "catalog/files/removed_files.h"
#include "catalog/limits.h"
#include "catalog/state/pin_registry.h"

namespace varve::catalog {
namespace {

using namespace bench;

constexpr uint64_t kFilesPerCommit = 13;
constexpr LeaseId kLease = 1;

template <typename Action>
double Micros(Action action) {
  const auto start = std::chrono::steady_clock::now();
  action();
  return std::chrono::duration<double, std::micro>(std::chrono::steady_clock::now() - start).count();
}

template <typename Action>
void Report(const std::string& what, size_t repeats, Action action) {
  std::vector<double> times(repeats);
  for (double& time : times) time = Micros(action);
  std::ranges::sort(times);
  fmt::println("{:<38} median {:>10.1f} us   p99 {:>10.1f} us", what, times[repeats / 2], times[repeats * 99 / 100]);
}

template <typename Action>
void ReportOnce(const std::string& what, Action action) {
  fmt::println("{:<38} {:>17.1f} ms", what, Micros(action) / 1000);
}

class Bench {
 public:
  void Run(uint64_t files) {
    CreateTable();
    Report("commit 1 file, table nearly empty", 128, [&] { Append(1); });
    ReportOnce("build", [&] {
      while (files_ < files) Append(kFilesPerCommit);
    });
    Report("commit 1 file", 2048, [&] { Append(1); });
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    fmt::println("{} files, {} versions, {} MiB resident", files_, catalog_.version(), usage.ru_maxrss >> 10);
    Checkpoint();
    Read();
    Repair();
    Collect();
  }

 private:
  uint64_t Below(uint64_t limit) { return random_() % limit; }

  void Log(pb::Command command) {
    pb::Batch batch;
    *batch.add_commands() = std::move(command);
    VARVE_CHECK(catalog_.Apply(catalog_.slot() + 1, batch).front().error_code().empty());
  }

  void Commit(pb::Operation operation) {
    if (!operation.has_table()) {
      operation.mutable_table()->set_name("sales");
      operation.mutable_table()->set_id(catalog_.version() == 0 ? 0 : 1);
    }
    pb::Command command;
    command.set_lease(kLease);
    pb::Command::Commit& commit = *command.mutable_commit();
    commit.set_sequence(catalog_.version() + 1);
    commit.set_oldest_awaited(commit.sequence());
    commit.mutable_write()->set_request_id(fmt::format("load-{}", commit.sequence()));
    commit.mutable_write()->set_request_digest(std::string(32, 'd'));
    commit.mutable_write()->set_base_version(catalog_.version());
    *commit.mutable_write()->add_operations() = std::move(operation);
    Log(std::move(command));
  }

  void CreateTable() {
    pb::Command command;
    command.mutable_configure()->set_max_silent_rounds(10);
    Log(command);
    command.mutable_open_lease();
    Log(command);
    pb::Operation operation;
    for (ColumnId id = 1; id <= kColumns; ++id) {
      pb::Column& column = *operation.mutable_create_table()->add_columns();
      column.set_id(id);
      column.set_name(fmt::format("c{}", id));
    }
    Commit(operation);
  }

  void Append(uint64_t count) {
    pb::Operation operation;
    for (; count > 0; --count, ++files_) {
      *operation.mutable_append()->add_files() = SyntheticFile(MakeFileId(kLease, files_), files_);
    }
    Commit(std::move(operation));
  }

  void Checkpoint() {
    Catalog copy;
    Blobs blobs;
    ReportOnce("copy for a checkpoint", [&] { copy = catalog_; });
    ReportOnce("save", [&] { blobs = copy.Save(); });
    size_t bytes = 0;
    for (const Blob& blob : blobs) bytes += blob->size();
    ReportOnce(fmt::format("load {} MiB", bytes >> 20), [&] { copy = Catalog::Load(blobs); });
  }

  void Read() {
    PinRegistry registry;
    registry.Reset(catalog_);
    // Pins, finds the table at a random version, and prunes it with what `filter` makes of one of its files.
    const auto query = [&](const auto& filter) {
      const auto snapshot = registry.Pin(registry.slot(), "bench", PinScope::kTablesRead, nullptr);
      const auto table = snapshot->FindTable({.name = "sales"}, snapshot->version() - Below(snapshot->version() / 2));
      return table->Prune(filter(Below(table->file_count()))).size();
    };
    Report("pin and find", 2000, [&] { query([](uint64_t) { return Predicate{Predicate::Kind::kOr}; }); });
    for (const uint64_t kept : {10, 1'000, 100'000}) {
      const auto orders = [&](uint64_t file) {
        const uint64_t first = file - std::min(file, kept - 1);
        return Between(kOrderId, first * kRowsPerFile, (first + kept) * kRowsPerFile - 1);
      };
      Report(fmt::format("pin, prune to {} files", kept), kept > 1000 ? 100 : 2000,
             [&] { VARVE_CHECK(query(orders)); });
    }
    const auto month_of_one_store = [&](uint64_t file) {
      const uint64_t day = kFirstDay + file / kFilesPerDay;
      return Predicate{Predicate::Kind::kAnd, {Between(kDate, day - 29, day), Between(kStore, 77, 77)}};
    };
    Report("pin, prune to one store's month", 2000, [&] { query(month_of_one_store); });
    Report("pin, prune to one store's all time", 100, [&] { query([](uint64_t) { return Between(kStore, 77, 77); }); });
  }

  void Restore(Version version) {
    pb::Operation operation;
    operation.mutable_restore()->set_source_id(1);
    operation.mutable_restore()->set_version(version);
    Commit(operation);
  }

  void RemoveMany(const std::string& what, const auto& is_removed) {
    PinRegistry registry;
    registry.Reset(catalog_);
    const auto snapshot = registry.Pin(registry.slot(), "bench", PinScope::kTablesRead, nullptr);
    std::vector<LiveFile> files = snapshot->FindTable({.name = "sales"}, snapshot->version())->Prune({});
    std::erase_if(files, [&](const LiveFile& live) { return !is_removed(&live - files.data()); });
    pb::Operation operation;
    NameRemovedFiles(*operation.mutable_rewrite(), files);
    ReportOnce(what, [&] { Commit(operation); });
  }

  void Repair() {
    const Catalog before = catalog_;
    const Version whole = catalog_.version();
    uint64_t next = 0;
    Report("delete 1 old file", 128, [&] {
      pb::Operation operation;
      auto& removed = *operation.mutable_rewrite()->add_removed();
      removed.set_id(MakeFileId(kLease, next));
      removed.set_added_version(2 + next++);
      Commit(operation);
    });
    RemoveMany("delete an eighth of the files", [&](size_t place) { return place < files_ / 8; });
    RemoveMany("delete 10 files of each 2,300", [](size_t place) { return place % 2300 < 10; });
    ReportOnce("restore those", [&] { Restore(whole); });
    ReportOnce("restore to 1,000 versions ago", [&] { Restore(whole - 1000); });
    ReportOnce("restore to half the files", [&] { Restore(whole / 2); });
    ReportOnce("restore the other half again", [&] { Restore(whole); });
    catalog_ = before;
    pb::Operation clone;
    clone.mutable_table()->set_name("trial");
    clone.mutable_clone()->mutable_source()->set_id(1);
    clone.mutable_clone()->set_version(whole);
    ReportOnce("clone", [&] { Commit(clone); });
    catalog_ = before;
  }

  void Collect() {
    pb::Operation truncate;
    truncate.mutable_truncate();
    ReportOnce("truncate", [&] { Commit(truncate); });
    pb::Command command;
    command.set_lease(kLease);
    command.mutable_close_lease();
    Log(command);
    command.mutable_round();
    ReportOnce("a round that condemns all it may", [&] { Log(command); });
    VARVE_CHECK(catalog_.Condemned(files_).size() == std::min(files_, kMaxCondemnedPerStep));
  }

  Catalog catalog_;
  uint64_t files_ = 0;
  std::mt19937_64 random_{std::random_device()()};
};

}  // namespace
}  // namespace varve::catalog

int main(int argc, char** argv) {
  if (argc != 2) {
    fmt::println(stderr, "usage: catalog_bench FILES");
    return 2;
  }
  varve::catalog::Bench().Run(std::stoull(argv[1]));
}
