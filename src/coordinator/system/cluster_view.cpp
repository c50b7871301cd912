#include "coordinator/system/cluster_view.h"

#include <absl/strings/str_split.h>

#include <map>
#include <ranges>
#include <thread>

#include "base/cancel_scope.h"
#include "base/take_reply.h"
#include "schedule/messages.pb.h"
#include "store/outage.h"
#include "worker/protocol/services.h"

namespace varve::coordinator {
namespace {

using placement::pb::Member;

constexpr const char* kActivityService = "activity";
constexpr const char* kHistoryTopic = "query_history";
constexpr Duration kLongestSilence = 8s;
constexpr Duration kLongestReport = 1min;
constexpr Duration kPauseBetweenCalls = 50ms;

template <typename Reply>
std::optional<Reply> Await(std::future<std::string>& call) {
  try {
    if (Reply reply; reply.ParseFromString(TakeReply(std::move(call)))) return reply;
    return std::nullopt;
  } catch (const Error&) {
    return std::nullopt;
  }
}

bool BecomesReady(const std::future<std::string>& call, const std::function<bool()>& may_wait) {
  while (call.wait_for(kPauseBetweenCalls) != std::future_status::ready) {
    CancelScope::ThrowIfCanceled();
    if (!may_wait()) return false;
  }
  return true;
}

}  // namespace

ClusterView::ClusterView(std::string name, const std::string& secret, QueryLog& log, const meta::Client& meta)
    : name_(std::move(name)), log_(log), meta_(meta), caller_(secret) {}

void ClusterView::Serve(net::Server& server) {
  server.ServeCalls(kActivityService,
                    [this](const std::string& request) { return OwnActivity(request).SerializeAsString(); });
}

void ClusterView::OnRoster(std::shared_ptr<const placement::Roster> roster) {
  const std::lock_guard lock(mutex_);
  roster_ = std::move(roster);
}

std::shared_ptr<const placement::Roster> ClusterView::roster() const {
  const std::lock_guard lock(mutex_);
  return roster_;
}

std::vector<ClusterView::WorkerInfo> ClusterView::Workers() {
  std::vector<WorkerInfo> workers;
  std::vector<std::future<std::string>> calls;
  for (const auto known = roster(); const Member& member : known->members) {
    if (member.role() != Member::WORKER) continue;
    workers.push_back({member});
    calls.push_back(caller_.Call(net::Address::Parse(member.address()), worker::kUsageService, "", kPatience));
  }
  for (size_t i = 0; i < calls.size(); ++i) {
    workers[i].cache_bytes = Await<schedule::pb::Usage>(calls[i]).transform(&schedule::pb::Usage::cache_bytes);
  }
  return workers;
}

pb::Activity ClusterView::OwnActivity(const std::string& request) const {
  const auto [topic, forgotten] =
      std::pair<std::string_view, std::string_view>(absl::StrSplit(request, absl::MaxSplits('\n', 1)));
  if (!forgotten.empty()) log_.Forget(absl::StrSplit(forgotten, '\n'));
  pb::Activity activity;
  activity.set_coordinator(name_);
  if (topic == "queries") {
    log_.Report(activity);
    return activity;
  }
  if (topic == kHistoryTopic) {
    if (const std::optional<Error> error = log_.SaveEnded()) {
      activity.set_unsaved_because(error->what());
      activity.set_is_store_full(store::IsFull(*error));
    }
    activity.set_writer(meta_.standing().first_lease);
    return activity;
  }
  for (const meta::PinInfo& pin : meta_.Pins()) {
    pb::PinRecord& record = *activity.add_pins();
    record.set_query_id(pin.holder);
    record.set_version(pin.version);
  }
  return activity;
}

void ClusterView::ForgetQueries(const QueryIds& ids) { AskCoordinators(kHistoryTopic, ids); }

RollCall ClusterView::SaveQueryHistory(IfStoreIsFull if_full) {
  RollCall call{.last_lease = meta_.Leases().last_id()};
  for (const pb::Activity& activity : AskCoordinators(kHistoryTopic)) {
    CancelScope::ThrowIfCanceled();
    call.present.insert(activity.writer());
    if (activity.unsaved_because().empty() || (activity.is_store_full() && if_full == IfStoreIsFull::kGoOn)) continue;
    if (activity.is_store_full()) throw store::Full(", so it lacks the latest statements of the query history");
    throw Error(sqlstate::kUnavailable, "sys.query_history would be incomplete: the coordinator {} cannot save: {}",
                activity.coordinator(), activity.unsaved_because());
  }
  return call;
}

std::vector<std::future<std::string>> ClusterView::CallCoordinators(const std::string& service,
                                                                    const std::string& request,
                                                                    const std::function<bool(const Member&)>& wanted) {
  std::vector<std::future<std::string>> calls;
  for (const auto known = roster(); const Member& member : known->members) {
    if (member.role() != Member::COORDINATOR || member.name() == name_ || (wanted && !wanted(member))) continue;
    calls.push_back(caller_.Call(net::Address::Parse(member.address()), service, request, kPatience));
  }
  return calls;
}

std::set<std::string> ClusterView::NamesToAsk(const std::string& topic) const {
  std::set<std::string> names;
  for (const auto known = roster(); const Member& member : known->members) {
    if (member.role() == Member::COORDINATOR) names.insert(member.name());
  }
  if (topic != kHistoryTopic) return names;
  for (const auto leases = meta_.Leases(); const auto& lease : leases.open()) {
    if (lease.opened().holder() != meta::kBackupHolder) names.insert(lease.opened().holder());
  }
  return names;
}

std::vector<pb::Activity> ClusterView::AskCoordinators(const std::string& topic, const QueryIds& forgotten) {
  std::string request = topic;
  for (const std::string& id : forgotten) request.append("\n").append(id);
  std::vector<pb::Activity> activities = {OwnActivity(request)};
  const auto has_answered = [&](const std::string& name) {
    return std::ranges::contains(activities, name, &pb::Activity::coordinator);
  };
  const auto is_missing = [&](const Member& member) {
    return member.role() == Member::COORDINATOR && !has_answered(member.name());
  };
  // One that has stopped soon leaves the roster. Until then it may be running statements and holding pins.
  const Instant deadline = Now() + kLongestSilence;
  // A silent node's link fails within seconds, and its calls with it. So only a busy one uses up the patience.
  for (Duration patience = kLongestReport;; patience = deadline - Now()) {
    std::map<std::string, std::future<std::string>> calls;
    for (const auto asked = roster(); const Member& member : asked->members | std::views::filter(is_missing))
      calls[member.address()] =
          caller_.Call(net::Address::Parse(member.address()), kActivityService, request, patience);
    for (auto& [address, call] : calls) {
      // Asking again would only make a busy one start over, so a call is given up only if its node leaves.
      const auto is_member = [&] { return std::ranges::contains(roster()->members, address, &Member::address); };
      if (!BecomesReady(call, is_member)) continue;
      auto activity = Await<pb::Activity>(call);
      if (activity && !has_answered(activity->coordinator())) activities.push_back(std::move(*activity));
    }
    const std::set<std::string> names = NamesToAsk(topic);
    const auto missing = std::ranges::find_if_not(names, has_answered);
    if (missing == names.end()) return activities;
    if (Now() >= deadline) {
      throw Error(sqlstate::kUnavailable, "sys.{} would be incomplete: the coordinator {} does not answer{}", topic,
                  *missing, topic == kHistoryTopic ? "; start it again, or wait for its --lease-timeout" : "");
    }
    CancelScope::ThrowIfCanceled();
    std::this_thread::sleep_for(kPauseBetweenCalls);
  }
}

}  // namespace varve::coordinator
