#include "sim/meta_clients.h"

#include "catalog/tables/tags.h"
#include "support/table_writes.h"

namespace varve::sim {
namespace {

using catalog::Version;

constexpr int kMaxAttempts = 4;
const std::array<std::string, 2> kTables = {"sales", "returns"};
const std::array<std::string, 2> kTags = {"q3", "q4"};
const std::string kClone = "fix";

void AddRemoval(catalog::pb::Operation& operation, const catalog::LiveFile& live) {
  auto& removed = *operation.mutable_rewrite()->add_removed();
  removed.set_id(live.file.id());
  removed.set_added_version(live.added_version);
}

}  // namespace

Clients::Clients(Surroundings& surroundings, size_t writers, size_t readers, size_t repairers)
    : s_(surroundings), random_(surroundings.world.random) {
  for (size_t i = 0; i < writers + readers; ++i)
    users_.emplace_back().Start(i < writers ? KeepWriting() : KeepReading());
  for (size_t i = 0; i < repairers; ++i) users_.emplace_back().Start(KeepRepairing());
}

void Clients::AddAuditor() {
  users_.emplace_back().Start(KeepTagging());
  for (int i = 0; i < 2; ++i) users_.emplace_back().Start(KeepReadingTags());
}

void Clients::AddPublishers() {
  for (int i = 0; i < 3; ++i) users_.emplace_back().Start(KeepPublishing());
}

void Clients::ConnectTo(const Deployment& deployment) {
  for (const auto& coordinator : deployment.coordinators) coordinators_.push_back(coordinator.get());
}

bool Clients::IsIdle() const { return std::ranges::none_of(users_, &meta::Task::running); }

Future<bool> Clients::Dawdle() {
  const bool is_long = !stopping_ && random_.Chance(0.1);
  return Sleep(s_.world, random_.Between(0s, is_long ? 5s : 20ms));
}

meta::Task Clients::KeepWriting() {
  while (!stopping_) {
    co_await Sleep(s_.world, random_.Between(1ms, 300ms));
    const std::string request_id = random_.Chance(0.6) ? fmt::format("request {}", ++requests_) : "";
    bool unknown = true;
    for (int attempt = 0; unknown && attempt < (request_id.empty() ? 1 : kMaxAttempts); ++attempt) {
      co_await Write(*random_.Among(coordinators_), request_id, unknown);
    }
  }
}

meta::Task Clients::Write(Coordinator& coordinator, std::string request_id, bool& unknown) {
  const auto query = co_await coordinator.Pin();
  if (!query) co_return;
  catalog::pb::Write write;
  write.set_request_id(std::move(request_id));
  Files files;
  bool uploaded = true;
  const bool writes_both = random_.Chance(0.2);
  const std::string& chosen = random_.Among(kTables);
  for (const std::string& name : kTables) {
    if (name != chosen && !writes_both) continue;
    const auto table = coordinator.Find(*query, name, query->snapshot->version());
    if (!table) break;
    const catalog::TableId id = *table ? (*table)->definition().id : 0;
    if (id == 0) {
      testing::AddCreateTable(write, name);
    } else if (random_.Chance(0.05)) {
      testing::AddOperation(write, name, id).mutable_drop_table();
      continue;
    } else if (random_.Chance(0.4)) {
      testing::AddOperation(write, name, id).mutable_truncate();
      if (random_.Chance(0.4)) continue;
    }
    const auto file = co_await coordinator.NewFileId();
    if (file) {
      files.push_back(*file);
      testing::AddFile(write, name, id, *file);
      uploaded &= *co_await coordinator.Upload(*file);
    }
  }
  co_await Dawdle();
  if (uploaded && !write.operations().empty() && coordinator.IsRunning(*query) && !random_.Chance(0.05)) {
    const Duration patience = random_.Chance(0.2) ? random_.Between(0s, 500ms) : 1h;
    const auto committed = co_await coordinator.Commit(std::move(write), patience);
    unknown = !committed && committed.error().code() == sqlstate::kOutcomeUnknown;
  }
  coordinator.GiveUp(std::move(files));
}

meta::Task Clients::KeepRepairing() {
  while (!stopping_) {
    co_await Sleep(s_.world, random_.Between(1ms, 400ms));
    co_await Repair(*random_.Among(coordinators_));
  }
}

meta::Task Clients::Repair(Coordinator& coordinator) {
  auto query = co_await coordinator.Pin();
  if (!query || !coordinator.IsRunning(*query)) co_return;
  catalog::pb::Write write = DrawRepair(coordinator, *query);
  // As when the lease was closed meanwhile: nothing keeps collection from the files that the write is about to name.
  if (random_.Chance(0.5)) query->snapshot.reset();
  co_await Dawdle();
  if (!write.operations().empty() && coordinator.IsRunning(*query)) co_await coordinator.Commit(std::move(write));
}

catalog::pb::Write Clients::DrawRepair(Coordinator& coordinator, const Query& query) {
  const Version now = query.snapshot->version();
  const Version past = now - random_.Below(std::min<Version>(now, 8) + 1);
  const std::string& name = random_.Among(kTables);
  const std::string& source_name = random_.Among(kTables);
  const auto table = coordinator.Find(query, name, now).value_or(nullptr);
  const auto source = coordinator.Find(query, source_name, past).value_or(nullptr);
  catalog::pb::Write write;
  write.set_base_version(now);
  if (table && table->file_count() > 0 && random_.Chance(0.3)) {
    const catalog::LiveFile live = table->Prune({})[random_.Below(table->file_count())];
    AddRemoval(testing::AddOperation(write, name, table->definition().id), live);
    return write;
  }
  if (!source) return write;
  if (table && random_.Chance(0.6)) {
    auto& restore = *testing::AddOperation(write, name, table->definition().id).mutable_restore();
    restore.set_source_id(source->definition().id);
    restore.set_version(past);
  } else {
    if (table) testing::AddOperation(write, name, table->definition().id).mutable_drop_table();
    auto& clone = *testing::AddOperation(write, name, 0).mutable_clone();
    clone.mutable_source()->set_id(source->definition().id);
    clone.set_version(past);
    clone.set_undrop(!table && source_name == name);
  }
  write.mutable_operations()->rbegin()->set_label(source_name);  // The oracle knows tables by name only.
  return write;
}

meta::Task Clients::KeepTagging() {
  while (!stopping_) {
    co_await Sleep(s_.world, random_.Between(1ms, 1500ms));
    co_await Tag(*random_.Among(coordinators_));
  }
}

meta::Task Clients::Tag(Coordinator& coordinator) {
  auto query = co_await coordinator.Pin();
  if (!query || !coordinator.IsRunning(*query)) co_return;
  const std::string& name = random_.Among(kTags);
  catalog::pb::Write write;
  catalog::pb::Operation& operation = *write.add_operations();
  if (query->snapshot->tags()->Find(name)) {
    operation.set_drop_tag(name);
  } else {
    const Version now = query->snapshot->version();
    catalog::pb::Operation::CreateTag& create = *operation.mutable_create_tag();
    create.mutable_tag()->set_name(name);
    create.mutable_tag()->set_version(now - random_.Below(std::min<Version>(now, 8) + 1));
    for (const std::string& table_name : kTables) {
      const auto table = coordinator.Find(*query, table_name, create.tag().version());
      if (!table) co_return;
      if (*table) create.add_table_ids((*table)->definition().id);
    }
  }
  // As for a repair, nothing may keep the version until the commit.
  if (random_.Chance(0.5)) query->snapshot.reset();
  co_await Dawdle();
  if (coordinator.IsRunning(*query)) co_await coordinator.Commit(std::move(write));
}

meta::Task Clients::KeepReadingTags() {
  while (!stopping_) {
    co_await Sleep(s_.world, random_.Between(1ms, 100ms));
    co_await ReadTag(*random_.Among(coordinators_));
  }
}

meta::Task Clients::ReadTag(Coordinator& coordinator) {
  const auto query = co_await coordinator.Pin();
  if (!query || !coordinator.IsRunning(*query)) co_return;
  const catalog::pb::Tag* tag = query->snapshot->tags()->Find(random_.Among(kTags));
  if (!tag) co_return;
  const auto table = coordinator.Find(*query, random_.Among(kTables), tag->version());
  if (!table) s_.oracle.RefusedTag(tag->name(), query->snapshot->version());
  if (!table || !*table) co_return;
  co_await Dawdle();
  coordinator.Scan(*query, **table, tag->version());
}

meta::Task Clients::KeepPublishing() {
  while (!stopping_) {
    co_await Sleep(s_.world, random_.Between(1ms, 100ms));
    co_await WorkOnClone(*random_.Among(coordinators_));
  }
}

meta::Task Clients::WorkOnClone(Coordinator& coordinator) {
  const auto query = co_await coordinator.Pin();
  if (!query || !coordinator.IsRunning(*query)) co_return;
  const Version now = query->snapshot->version();
  const auto table = coordinator.Find(*query, kTables[0], now).value_or(nullptr);
  const auto clone = coordinator.Find(*query, kClone, now).value_or(nullptr);
  if (!table) co_return;
  catalog::pb::Write write;
  std::string gains_file;
  if (!clone || clone->definition().options.clone_base().is_published() || random_.Chance(0.1)) {
    if (clone) testing::AddOperation(write, kClone, clone->definition().id).mutable_drop_table();
    catalog::pb::Operation& operation = testing::AddOperation(write, kClone, 0);
    operation.set_label(kTables[0]);
    operation.mutable_clone()->mutable_source()->set_id(table->definition().id);
    operation.mutable_clone()->set_version(now);
    operation.mutable_clone()->set_notes_base(true);
  } else if (random_.Chance(0.5)) {
    write = Publication(coordinator, *query, *clone);
    if (!write.operations().empty()) gains_file = kTables[0];
  } else if (clone->file_count() > 0 && random_.Chance(0.5)) {
    const catalog::LiveFile live = clone->Prune({})[random_.Below(clone->file_count())];
    AddRemoval(testing::AddOperation(write, kClone, clone->definition().id), live);
  } else {
    gains_file = kClone;
  }
  write.set_base_version(now);
  Files files;
  bool is_ready = true;
  if (!gains_file.empty()) {
    const auto file = co_await coordinator.NewFileId();
    if (!file) co_return;
    files.push_back(*file);
    testing::AddFile(write, gains_file, (gains_file == kClone ? clone : table)->definition().id, *file);
    is_ready = *co_await coordinator.Upload(*file);
  }
  co_await Dawdle();
  if (is_ready && !write.operations().empty() && coordinator.IsRunning(*query))
    co_await coordinator.Commit(std::move(write));
  coordinator.GiveUp(std::move(files));
}

// A file stands for a row here. The caller adds one for the rows that the clone has gained.
catalog::pb::Write Clients::Publication(Coordinator& coordinator, const Query& query, const catalog::Table& clone) {
  const auto& origin = clone.definition().options.clone_base();
  const auto table = coordinator.Find(query, kTables[0], query.snapshot->version()).value_or(nullptr);
  const auto base = coordinator.Find(query, kTables[0], origin.version()).value_or(nullptr);
  if (!table || !base || table->definition().id != origin.table_id()) return {};
  catalog::pb::Write write;
  const std::vector<catalog::LiveFile> present = table->Prune({});
  for (const catalog::FileId file : testing::FilesOf(*base)) {
    if (std::ranges::contains(testing::FilesOf(clone), file)) continue;
    const auto live = std::ranges::find(present, file, [](const catalog::LiveFile& each) { return each.file.id(); });
    if (live == present.end()) return {};
    AddRemoval(testing::AddOperation(write, kTables[0], origin.table_id()), *live);
  }
  testing::AddOperation(write, kClone, clone.definition().id).mutable_mark_published();
  write.add_reads()->set_table_id(clone.definition().id);
  return write;
}

meta::Task Clients::KeepReading() {
  while (!stopping_) {
    co_await Sleep(s_.world, random_.Between(1ms, random_.Chance(0.5) ? 10ms : 200ms));
    co_await Read(*random_.Among(coordinators_));
  }
}

meta::Task Clients::Read(Coordinator& coordinator) {
  const auto query =
      co_await coordinator.Pin(random_.OneOf({catalog::PinScope::kTablesRead, catalog::PinScope::kAllTables}));
  if (!query || !coordinator.IsRunning(*query)) co_return;
  Version at = query->snapshot->version();
  if (random_.Chance(0.4)) {
    at -= random_.Below(std::min<Version>(at, 16) + 1);
  } else if (random_.Chance(0.15)) {
    const Duration ago = random_.OneOf<Duration>({0s, 0s, -100ms, 1s, -1h});
    const auto resolved = co_await coordinator.VersionAt(*query, s_.oracle.TrueTime() - ago);
    if (!resolved) co_return;
    at = *resolved;
  }
  if (random_.Chance(0.1)) co_await Dawdle();
  const auto table = coordinator.Find(*query, random_.Among(kTables), at);
  if (!table || !*table) co_return;
  co_await Dawdle();
  coordinator.Scan(*query, **table, at);
}

}  // namespace varve::sim
