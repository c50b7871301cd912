#include "coordinator/system/signals.h"

#include <algorithm>

#include "base/take_reply.h"

namespace varve::coordinator {
namespace {

using placement::pb::Member;

constexpr const char* kSignalService = "signal";
constexpr const char* kClockService = "clock";

}  // namespace

uint32_t ChoosePidPrefix(const Member& self, const placement::Roster& roster, uint64_t random) {
  const auto seniority = [](const Member& member) { return std::pair(member.incarnation(), member.name()); };
  const auto has_prior_claim = [&](const Member& other) {
    return other.pid_prefix() == self.pid_prefix() && seniority(other) < seniority(self);
  };
  if (self.pid_prefix() != 0 && std::ranges::none_of(roster.members, has_prior_claim)) return self.pid_prefix();
  for (;; ++random) {
    const uint32_t prefix = 1 + random % pgwire::kLargestPidPrefix;
    if (!std::ranges::contains(roster.members, prefix, &Member::pid_prefix)) return prefix;
  }
}

bool IsSoleHolder(const std::string& name, uint32_t prefix, const placement::Roster& roster) {
  return std::ranges::count(roster.members, prefix, &Member::pid_prefix) == 1 &&
         std::ranges::find(roster.members, prefix, &Member::pid_prefix)->name() == name;
}

void Signals::Serve(net::Server& server) {
  server.ServeCalls(kSignalService, [this](const std::string& bytes) {
    pb::Signal signal;
    if (!signal.ParseFromString(bytes)) throw Error(sqlstate::kProtocolViolation, "malformed signal");
    const auto secret = signal.has_secret() ? std::optional(signal.secret()) : std::nullopt;
    const auto user = signal.has_user() ? std::optional(signal.user()) : std::nullopt;
    pgwire::Order order{signal.process_id(), signal.terminate(), secret, user};
    order.user_id = signal.user_id();
    if (!order.terminate) order.given_at = TimeHere(signal.sender(), Instant(Duration(signal.given_at_us())));
    return std::string(DeliverHere(order) ? "found" : "");
  });
  server.ServeCalls(kClockService, [](const std::string&) { return std::to_string(Now().time_since_epoch().count()); });
}

// A signal may have waited anywhere on its way, and hosts' clocks differ, so only its sender can tell its age.
Instant Signals::TimeHere(const std::string& sender, Instant there) {
  auto calls =
      cluster_.CallCoordinators(kClockService, "", [&](const Member& member) { return member.name() == sender; });
  if (calls.empty()) return Now();
  const Duration age = Instant(Duration(std::stoll(TakeReply(std::move(calls.front()))))) - there;
  return Now() - age;
}

void Signals::SetClients(pgwire::Server* clients) {
  const std::lock_guard lock(mutex_);
  clients_ = clients;
}

bool Signals::Send(const pgwire::Order& order) {
  if (DeliverHere(order)) return true;
  pb::Signal signal;
  signal.set_process_id(order.process_id);
  signal.set_terminate(order.terminate);
  signal.set_sender(cluster_.name());
  signal.set_given_at_us(order.given_at.time_since_epoch().count());
  if (order.secret) signal.set_secret(*order.secret);
  if (order.user) signal.set_user(*order.user);
  signal.set_user_id(order.user_id);
  const auto is_home = [&](const Member& member) { return member.pid_prefix() == pgwire::PidPrefix(order.process_id); };
  auto calls = cluster_.CallCoordinators(kSignalService, signal.SerializeAsString(), is_home);
  return std::ranges::any_of(calls, [](auto& call) { return !call.get().empty(); });
}

bool Signals::DeliverHere(const pgwire::Order& order) {
  const std::shared_lock lock(mutex_);
  return clients_ != nullptr && clients_->Deliver(order);
}

}  // namespace varve::coordinator
