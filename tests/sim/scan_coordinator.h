#pragma once

#include <deque>
#include <map>
#include <ranges>
#include <set>
#include <sstream>

#include "schedule/scheduler.h"
#include "sim/scan_worker.h"
#include "sim/shuffle_client.h"

namespace varve::sim {

// The shipped Scheduler with clients that check every scan: each row group is delivered exactly once, or it fails.
class ScanCoordinator : schedule::StageEffects {
 public:
  ScanCoordinator(World& world, std::string name) : process(world, std::move(name)), world_(world) {
    process.Start();
    process.Every(schedule::kTickPeriod, [this] {
      if (scheduler_.has_scans()) scheduler_.Tick(world_.now());
    });
  }

  void Connect(ScanWorker& worker, schedule::WorkerId id, Duration max_delay) {
    if (!worker.process.up() || worker.process.paused() || process.paused()) return;
    if (std::ranges::any_of(links, [&](const auto& entry) { return entry.second.worker == &worker; })) return;
    const auto link = std::make_shared<ScanLink>(world_, process, worker.process, max_delay);
    links[id] = {link, &worker};
    most_workers_ = std::max(most_workers_, links.size());
    links[id].warming = world_.now() < worker.warming_until;
    scheduler_.AddWorker(
        id,
        {.name = worker.process.name(), .address = worker.process.name(), .threads = 2, .warming = links[id].warming},
        world_.now());
    link->OnClose(ScanLink::kCoordinator, [this, id] {
      links.erase(id);
      scheduler_.RemoveWorker(id, world_.now());
    });
    worker.Accept(id, link, [this, id](schedule::pb::FromWorker message) {
      links.at(id).last_heard = world_.now();
      links.at(id).draining |= message.status().draining();
      if (message.status().has_copies()) links.at(id).copies = message.status().copies();
      batches_received += message.has_batch() ? 1 : 0;
      scheduler_.Receive(id, std::move(message), world_.now());
    });
  }

  // Learns which workers have become ready.
  void ReadRoster() {
    for (auto& [id, link] : links) {
      link.warming = link.warming && world_.now() < link.worker->warming_until;
      scheduler_.SetWarming(id, link.warming);
    }
  }

  void StartScan(bool may_fail) {
    const schedule::ScanId id = ++last_scan_;
    Client& client = clients_[id];
    client.may_fail = may_fail;
    client.read_time = world_.random.OneOf<Duration>({0s, 0s, 300ms});
    schedule::ScanRequest request{.stealing = world_.random.Chance(0.9), .buffer_bytes = kBufferBytes};
    for (uint64_t file = world_.random.Below(world_.random.OneOf({4, 40})); file > 0; --file) {
      auto& data = request.fragment.files.emplace_back();
      data.set_id(file + 100 * (id % 3));
      data.set_row_groups(1 + world_.random.Below(world_.random.OneOf({1, 3, kMostRowGroups})));
      for (uint32_t group = 0; group < data.row_groups(); ++group) client.missing.emplace(data.id(), group);
    }
    if (id % 4 == 0) request.fragment.place.group = placement::GroupOf(id % 3, {}, 1);
    request.units_per_worker = units_per_worker;
    client.files = request.fragment.files.size();
    world_.Trace("{} starts scan {} of {} units", process.name(), id, client.missing.size());
    request.NumberUnits();
    scheduler_.Start(id, std::move(request), world_.now());
    if (!world_.random.Chance(0.1)) return;
    process.After(world_.random.Between(0s, 300ms), [this, id] {
      scheduler_.Stop(id, world_.now());
      clients_.erase(id);
    });
  }

  void StartStatement(ShuffleBoard& board, ShuffleClient::Rules rules) {
    rules.units_per_worker = units_per_worker;
    statements_.emplace_back(world_, process, scheduler_, board, rules);
  }

  bool done() const { return clients_.empty() && std::ranges::all_of(statements_, &ShuffleClient::done); }

  struct Connection {
    std::shared_ptr<ScanLink> link;
    ScanWorker* worker;
    bool warming = false;
    bool draining = false;
    std::optional<Instant> last_heard;
    schedule::pb::Copies copies;  // As it last reported them.
  };

  Process process;
  size_t units_per_worker = schedule::kUnitsPerWorker;
  size_t batches_received = 0;
  size_t batches_accepted = 0;
  std::map<schedule::WorkerId, Connection> links;

 private:
  // Small, so that workers often run out of credit.
  static constexpr size_t kBufferBytes = 16'000;
  static constexpr int kMostRowGroups = 30;

  struct Client {
    std::set<std::pair<uint64_t, uint32_t>> missing;
    std::set<std::pair<uint64_t, uint32_t>> issued;  // Of those.
    size_t files = 0;
    Duration read_time{};
    bool may_fail = false;
  };

  size_t CountSurelyReady() const {
    return std::ranges::count_if(links | std::views::values, [&](const Connection& link) {
      return !link.warming && !link.draining && link.last_heard > world_.now() - 4 * schedule::kHeartbeatPeriod;
    });
  }

  void NoteIssued(Client& client, const schedule::pb::ToWorker::Assign& assign) const {
    for (const schedule::pb::FileWork& work : assign.work()) {
      for (const uint32_t group : work.row_groups()) client.issued.emplace(work.file().id(), group);
    }
    if (client.issued.size() >= most_workers_ * units_per_worker + kMostRowGroups)
      throw Breach("{} workers were given {} units of one scan at once", most_workers_, client.issued.size());
  }

  void Send(schedule::WorkerId id, const schedule::pb::ToWorker& message) override {
    // It may scan what it has a copy of, as when another coordinator already knows it to be ready.
    const bool has_copies =
        !message.assign().work().empty() && std::ranges::all_of(message.assign().work(), [&](const auto& work) {
          const placement::Key key = work.placement_key() != 0 ? work.placement_key() : work.file().id();
          return std::ranges::contains(links.at(id).copies.keys(), key);
        });
    // One ready worker is not enough, since units that it has just failed go to any other.
    if (message.has_assign() && links.at(id).warming && !has_copies && CountSurelyReady() > 1)
      throw Breach("a warming worker got work");
    if (message.has_assign() && clients_.contains(message.scan()))
      NoteIssued(clients_.at(message.scan()), message.assign());
    links.at(id).link->Send(ScanLink::kWorker,
                            [worker = links.at(id).worker, id, message] { worker->Receive(id, message); });
  }

  void Deliver(schedule::ScanId scan, schedule::WorkerId from, schedule::pb::FromWorker::Batch& batch,
               const sql::ScanCounters&) override {
    ++batches_accepted;
    if (!clients_.contains(scan)) return StatementOf(scan).Deliver(scan, from, batch);
    Client& client = clients_.at(scan);
    std::istringstream lines(batch.output());
    for (std::pair<uint64_t, uint32_t> unit; lines >> unit.first >> unit.second;) {
      client.issued.erase(unit);
      if (client.missing.erase(unit) == 0)
        throw Breach("scan {} counted a row group of file {} twice", scan, unit.first);
    }
    process.After(world_.random.Between(0s, client.read_time), [this, scan, from, bytes = batch.output().size()] {
      scheduler_.Consumed(scan, from, bytes, world_.now());
    });
  }

  void End(schedule::ScanId scan, std::optional<Error> error, const sql::ScanCounters& counters) override {
    if (!clients_.contains(scan)) return StatementOf(scan).End(scan, error, counters);
    const Client client = std::move(clients_.extract(scan).mapped());
    world_.Trace("{} ends scan {}: {}", process.name(), scan, error ? error->what() : "complete");
    if (error && !client.may_fail) throw Breach("scan {} failed: {}", scan, error->what());
    if (!error && (!client.missing.empty() || counters.files_counted != client.files)) {
      throw Breach("scan {} ended without {} of its row groups", scan, client.missing.size());
    }
  }

  void LetGo(schedule::ScanId stage) override { StatementOf(stage).LetGo(stage); }
  void Retract(schedule::ScanId stage) override { StatementOf(stage).Retract(stage); }
  void NoteSize(schedule::ScanId, sql::ShuffleSize) override {}

  ShuffleClient& StatementOf(schedule::ScanId stage) {
    return *std::ranges::find_if(statements_, [&](const ShuffleClient& client) { return client.Owns(stage); });
  }

  World& world_;
  schedule::Scheduler scheduler_{*this};
  schedule::ScanId last_scan_ = 0;
  size_t most_workers_ = 0;
  std::map<schedule::ScanId, Client> clients_;
  std::deque<ShuffleClient> statements_;
};

}  // namespace varve::sim
