#include "sim/meta_coordinator.h"

#include <fmt/chrono.h>

#include "support/table_writes.h"

namespace varve::sim {
namespace {

using catalog::Version;

// To a client, a coordinator that is gone leaves any request's outcome open.
Error NoAnswer() { return Error(sqlstate::kOutcomeUnknown, "no answer"); }

bool IsForWantOfANode(const Error& error) {
  return error.code() == sqlstate::kUnavailable || error.code() == sqlstate::kOutcomeUnknown;
}

}  // namespace

void Coordinator::OnStart() {
  connection_ = deployment_.replicas.size() + deployment_.connections.size();
  deployment_.connections.emplace_back(this, process.life());
  registry_ = std::make_unique<catalog::PinRegistry>();
  const meta::FollowerConfig config{holder(), deployment_.replicas.size(), s_.world.random.Next(), s_.config.sizes};
  follower_ = std::make_unique<meta::Follower>(config, *registry_, *this);
}

void Coordinator::OnCrash() {
  follower_.reset();
  for (auto& [request, hang_up] : std::exchange(hang_ups_, {})) hang_up();
  MaybeDisconnect(s_, deployment_, connection_);
}

void Coordinator::Send(meta::NodeId to, const meta::pb::Message& message) {
  Carry(connection_, *deployment_.replicas[to], message);
}

template <typename Value, typename Answer, typename Request, typename Judge>
Future<Value> Coordinator::Ask(bool must_succeed, bool is_logged, Request request, Judge judge) {
  const Future<Value> future(s_.world);
  if (!process.up()) {
    future.Set(std::unexpected(NoAnswer()));
    return future;
  }
  const uint64_t number = ++requests_made_;
  hang_ups_[number] = [future] { future.Set(std::unexpected(NoAnswer())); };
  auto done = [=, this](std::expected<Answer, Error> answer) {
    hang_ups_.erase(number);
    if (!answer && must_succeed && IsForWantOfANode(answer.error())) {
      throw Breach("liveness: {} failed a request: {}", process.name(), answer.error().what());
    }
    future.Set(judge(std::move(answer)));
  };
  process.Run([this, number, is_logged, request = std::move(request), done = std::move(done)]() mutable {
    Feed([&](meta::Node&, meta::Clocks clocks) { request(clocks, std::move(done)); });
    ExpectAnswer(number, s_.world.now() + (is_logged ? meta::kSlowStoreTimeout : 0s), meta::kRequestTimeout);
  });
  return future;
}

// Two steps, so that the tick that follows a pause comes first.
void Coordinator::ExpectAnswer(uint64_t number, Instant slow_limit, Duration wait) {
  process.After(wait, [=, this] {
    if (!hang_ups_.contains(number)) return;
    process.After(2 * meta::kFollowerTick, [=, this] {
      if (!hang_ups_.contains(number)) return;
      if (!s_.store.WasSlowWithin(meta::kRequestTimeout) || s_.world.now() > slow_limit) {
        throw Breach("promise 5: {} left a request unanswered", process.name());
      }
      ExpectAnswer(number, slow_limit, 0s);
    });
  });
}

Future<Query> Coordinator::Pin(catalog::PinScope scope) {
  const auto judge = [this, scope, floor = s_.oracle.floor(), began = s_.world.now(),
                      limit = max_read_time](std::expected<meta::Slot, Error> slot) {
    return slot.transform([&](meta::Slot confirmed) {
      const Query query{registry_->Pin(confirmed, "query", scope, [](Timestamp) {}), process.life(), began};
      s_.world.Trace("{} reads version {}", process.name(), query.snapshot->version());
      s_.oracle.Pinned(floor, query.snapshot->version());
      if (s_.world.now() - began > limit) throw Breach("liveness: a read took {}", s_.world.now() - began);
      return query;
    });
  };
  return Ask<Query, meta::Slot>(
      must_read, false, [this](meta::Clocks clocks, auto done) { follower_->Read(clocks, std::move(done)); }, judge);
}

std::expected<std::shared_ptr<const catalog::Table>, Error> Coordinator::Find(const Query& query,
                                                                              const std::string& table, Version at) {
  if (!IsRunning(query)) return std::unexpected(NoAnswer());
  try {
    auto found = query.snapshot->FindTable({.name = table}, at);
    s_.oracle.Found(table, at, found ? std::optional(testing::FilesOf(*found)) : std::nullopt, query.began);
    return found;
  } catch (const Error& error) {
    if (error.code() != sqlstate::kVersionExpired) throw Breach("promise 4: a read failed: {}", error.what());
    s_.oracle.Expired(at);
    return std::unexpected(error);
  }
}

void Coordinator::Scan(const Query& query, const catalog::Table& table, Version at) const {
  if (IsRunning(query)) s_.oracle.Scanned(holder(), at, testing::FilesOf(table));
}

Future<Version> Coordinator::VersionAt(const Query& query, Timestamp time) {
  const auto judge = [this, query, time](std::expected<meta::Slot, Error> slot) {
    return slot.and_then([&](meta::Slot) -> std::expected<Version, Error> {
      try {
        const Version version = query.snapshot->VersionAt(time);
        s_.oracle.Resolved(time, version);
        return version;
      } catch (const Error& error) {
        const bool is_of_late_commit = std::string_view(error.what()).contains("may have missed the commit");
        const bool may_be_ambiguous = time <= s_.clocks_behind_until ||
                                      (is_of_late_commit && s_.oracle.MayBeInDoubt(time, s_.clocks_behind_until));
        if (error.code() != sqlstate::kInvalidParameter || !may_be_ambiguous) throw;
        return std::unexpected(error);
      }
    });
  };
  return Ask<Version, meta::Slot>(
      must_commit, true,
      [this, time](meta::Clocks clocks, auto done) { follower_->AwaitTime(clocks, time, std::move(done)); }, judge);
}

Future<catalog::FileId> Coordinator::NewFileId() {
  return Ask<catalog::FileId, catalog::FileId>(
      must_read, false, [this](meta::Clocks clocks, auto done) { follower_->NewFileId(clocks, std::move(done)); },
      [](auto file) { return file; });
}

Future<bool> Coordinator::Upload(catalog::FileId file) {
  const auto put = [key = catalog::DataKey(file)](store::ObjectStore& store) { store.Put(key, "rows"); };
  const Future<bool> uploaded(s_.world);
  // A worker's upload, which goes on whatever becomes of the coordinator.
  s_.store.Request(s_.worker, put, [uploaded](bool succeeded) { uploaded.Set(succeeded); });
  return uploaded;
}

Future<meta::Committed> Coordinator::Commit(catalog::pb::Write write, Duration patience) {
  write.set_user_name(fmt::format("commit {} of {}", requests_made_ + 1, process.name()));
  const auto judge = [this, write](std::expected<meta::Committed, Error> committed) {
    s_.world.Trace("{}: {}", write.user_name(), committed ? "acknowledged" : committed.error().code());
    if (committed) {
      s_.oracle.Acknowledged(write, *committed);
    } else {
      s_.oracle.Refused(write, committed.error());
    }
    return committed;
  };
  const auto future = Ask<meta::Committed, meta::Committed>(
      must_commit, true,
      [this, write](meta::Clocks clocks, auto done) {
        follower_->Commit(clocks, meta::PackedWrite(write), std::move(done));
      },
      judge);
  s_.world.After(patience, [future] { future.Set(std::unexpected(NoAnswer())); });
  return future;
}

void Coordinator::GiveUp(Files files) {
  process.Run([this, files = std::move(files)] {
    Feed([&](meta::Node&, meta::Clocks clocks) { follower_->GiveUp(clocks, files); });
  });
}

catalog::FileId Coordinator::UploadNewFile() {
  const catalog::FileId file = NewFileId().Wait().value();
  if (!Upload(file).Wait().value()) throw Breach("the upload of file {} failed", file);
  return file;
}

Version Coordinator::CreateTableWithFile(const std::string& table) {
  catalog::pb::Write write;
  testing::AddCreateTable(write, table);
  testing::AddFile(write, table, 0, UploadNewFile());
  return Commit(write).Wait().value().version;
}

}  // namespace varve::sim
