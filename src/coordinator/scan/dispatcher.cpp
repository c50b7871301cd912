#include "coordinator/scan/dispatcher.h"

#include <condition_variable>
#include <deque>

#include "worker/services.h"

namespace varve::coordinator {

// Bounded by the workers' windows.
struct Dispatcher::Inbox {
  CounterWatcher on_counters;

  std::mutex mutex;
  std::condition_variable_any changed;
  std::deque<std::tuple<WorkerId, uint32_t, std::string>> batches;  // With their senders and file groups.
  sql::ScanCounters counters;
  bool ended = false;
  std::optional<Error> error;
};

class Dispatcher::Stream : public sql::BatchStream {
 public:
  Stream(Dispatcher& dispatcher, ScanId id, std::shared_ptr<Inbox> inbox, std::shared_ptr<const Cancellation> cancel)
      : dispatcher_(dispatcher), id_(id), inbox_(std::move(inbox)), cancel_(std::move(cancel)) {}

  ~Stream() override {
    const std::lock_guard lock(inbox_->mutex);
    if (inbox_->ended) return;
    dispatcher_.loop_.Post([&dispatcher = dispatcher_, id = id_] {
      dispatcher.scheduler_.Stop(id);
      dispatcher.inboxes_.erase(id);
    });
  }

  std::optional<std::string> Next() override {
    std::unique_lock lock(inbox_->mutex);
    inbox_->changed.wait(lock, cancel_->token(), [&] { return inbox_->ended || !inbox_->batches.empty(); });
    cancel_->ThrowIfCanceled();
    if (inbox_->error) throw Error(*inbox_->error);
    if (inbox_->batches.empty()) return std::nullopt;
    auto [worker, group, output] = std::move(inbox_->batches.front());
    last_group_ = group;
    inbox_->batches.pop_front();
    if (!inbox_->ended) {
      dispatcher_.loop_.Post([&dispatcher = dispatcher_, id = id_, worker, bytes = output.size()] {
        dispatcher.scheduler_.Consumed(id, worker, bytes, Now());
      });
    }
    return std::move(output);
  }

  sql::ScanCounters counters() const override {
    const std::lock_guard lock(inbox_->mutex);
    return inbox_->counters;
  }

  uint32_t last_group() const override { return last_group_; }

 private:
  Dispatcher& dispatcher_;
  const ScanId id_;
  const std::shared_ptr<Inbox> inbox_;
  const std::shared_ptr<const Cancellation> cancel_;
  uint32_t last_group_ = 0;
};

Dispatcher::Dispatcher(net::EventLoop& loop, std::string secret) : loop_(loop), secret_(std::move(secret)) {}

Dispatcher::~Dispatcher() = default;

void Dispatcher::OnRoster(const placement::Roster& roster) {
  std::map<std::string, const placement::pb::Member*> listed;
  for (const placement::pb::Member& member : roster.members) {
    if (member.role() == placement::pb::Member::WORKER) listed[member.name()] = &member;
  }
  for (auto next = connections_.begin(); next != connections_.end();) {
    auto& [name, connection] = *next;
    if (listed.contains(name) && listed.at(name)->incarnation() == connection.member.incarnation()) {
      ++next;
      continue;
    }
    Disconnected(connection);
    next = connections_.erase(next);
  }
  for (const auto& [name, member] : listed) {
    const auto [entry, is_new] = connections_.try_emplace(name, *member);
    Connection& connection = entry->second;
    connection.member.set_state(member->state());
    if (is_new) Connect(connection);
    if (connection.id != kNobody) scheduler_.SetWarming(connection.id, connection.warming());
  }
}

void Dispatcher::Connect(Connection& connection) {
  const placement::pb::Member& member = connection.member;
  net::LinkHandlers handlers;
  handlers.on_open = [this, &connection, &member](const net::LinkPtr& link) {
    connection.id = ++last_worker_;
    links_[connection.id] = link;
    scheduler_.AddWorker(connection.id, {member.name(), member.warehouse(), member.address()}, Now());
    scheduler_.SetWarming(connection.id, connection.warming());
  };
  handlers.on_message = [this, &connection](const net::LinkPtr&, std::string bytes) {
    worker::pb::FromWorker message;
    if (!message.ParseFromString(bytes)) throw Error(sqlstate::kProtocolViolation, "malformed scan message");
    scheduler_.Receive(connection.id, std::move(message), Now());
  };
  handlers.on_close = [this, &connection](const net::LinkPtr&) { Disconnected(connection); };
  connection.peer = std::make_unique<net::Peer>(loop_, net::Address::Parse(member.address()), secret_,
                                                worker::kScanService, std::move(handlers));
}

void Dispatcher::Disconnected(Connection& connection) {
  const WorkerId id = std::exchange(connection.id, kNobody);
  if (links_.erase(id) > 0) scheduler_.RemoveWorker(id, Now());
}

std::unique_ptr<sql::BatchStream> Dispatcher::Start(ScanRequest request, std::shared_ptr<const Cancellation> cancel,
                                                    CounterWatcher on_counters) {
  const ScanId id = ++last_scan_;
  auto inbox = std::make_shared<Inbox>();
  inbox->on_counters = std::move(on_counters);
  loop_.Post([this, id, inbox, request = std::move(request)] mutable {
    inboxes_[id] = inbox;
    scheduler_.Start(id, std::move(request), Now());
    KeepTicking();
  });
  return std::make_unique<Stream>(*this, id, std::move(inbox), std::move(cancel));
}

void Dispatcher::KeepTicking() {
  if (!scheduler_.has_scans() || std::exchange(tick_scheduled_, true)) return;
  loop_.After(Scheduler::kTickPeriod, [this] {
    tick_scheduled_ = false;
    scheduler_.Tick(Now());
    KeepTicking();
  });
}

void Dispatcher::Send(WorkerId worker, const worker::pb::ToWorker& message) {
  links_.at(worker)->Send(message.SerializeAsString());
}

void Dispatcher::Deliver(ScanId scan, WorkerId worker, worker::pb::FromWorker::Batch& batch,
                         const sql::ScanCounters& counters) {
  Inbox& inbox = *inboxes_.at(scan);
  inbox.on_counters(scan, counters);
  {
    const std::lock_guard lock(inbox.mutex);
    inbox.batches.emplace_back(worker, batch.group(), std::move(*batch.mutable_output()));
    inbox.counters = counters;
  }
  inbox.changed.notify_one();
}

void Dispatcher::End(ScanId scan, std::optional<Error> error, const sql::ScanCounters& counters) {
  const std::shared_ptr<Inbox> inbox = inboxes_.extract(scan).mapped();
  inbox->on_counters(scan, counters);
  {
    const std::lock_guard lock(inbox->mutex);
    inbox->ended = true;
    inbox->error = std::move(error);
    inbox->counters = counters;
  }
  inbox->changed.notify_one();
}

}  // namespace varve::coordinator
