#include "placement/directory_client.h"

#include "base/error.h"
#include "net/peer.h"
#include "placement/directory.h"
#include "placement/roster_merger.h"

namespace varve::placement {
namespace {

constexpr Duration kSignOfLifePeriod = 2 * kDirectoryTick;

}  // namespace

struct DirectoryClient::State {
  void Start(const std::vector<net::Address>& replicas, const std::string& secret) {
    for (size_t replica = 0; replica < replicas.size(); ++replica) {
      peers.push_back(
          std::make_unique<net::Peer>(loop, replicas[replica], secret, kDirectoryService, Handlers(replica)));
    }
    loop.Every(kSignOfLifePeriod, [this] { TellAll({}); });
    if (!on_change) return;
    loop.Every(kDirectoryTick, [this] {
      merger.Tick();
      Publish();
    });
  }

  net::LinkHandlers Handlers(size_t replica) {
    return {
        .on_open = [this](const net::LinkPtr& link) { link->Send(report.SerializeAsString()); },
        .on_message =
            [this, replica](const net::LinkPtr&, const std::string& message) {
              pb::DirectoryUpdate update;
              if (!update.ParseFromString(message)) throw Error(sqlstate::kProtocolViolation, "a bad directory update");
              merger.OnUpdate(replica, update);
              Publish();
            },
        .on_close =
            [this, replica](const net::LinkPtr&) {
              merger.OnClose(replica);
              Publish();
            },
    };
  }

  void Announce(pb::Member self) {
    pb::Listing& listing = *report.mutable_self();
    *listing.mutable_member() = std::move(self);
    listing.set_sequence(listing.sequence() + 1);
    TellAll(report.SerializeAsString());
  }

  void TellAll(const std::string& message) {
    for (const auto& peer : peers) peer->Send(message);
  }

  void Publish() {
    if (std::optional<Roster> roster = merger.TakeChange()) on_change(std::make_shared<Roster>(std::move(*roster)));
  }

  net::EventLoop& loop;
  const Watcher on_change;
  RosterMerger merger;
  pb::DirectoryReport report;
  std::vector<std::unique_ptr<net::Peer>> peers;
};

DirectoryClient::DirectoryClient(net::EventLoop& loop, std::vector<net::Address> replicas, std::string secret,
                                 Watcher on_change)
    : state_(std::make_unique<State>(loop, std::move(on_change), RosterMerger(replicas.size()))) {
  state_->report.set_watch(state_->on_change != nullptr);
  loop.Post([state = state_.get(), replicas = std::move(replicas), secret = std::move(secret)] {
    state->Start(replicas, secret);
  });
}

DirectoryClient::~DirectoryClient() = default;

void DirectoryClient::Announce(pb::Member self) {
  state_->loop.Post([state = state_.get(), self = std::move(self)]() mutable { state->Announce(std::move(self)); });
}

}  // namespace varve::placement
