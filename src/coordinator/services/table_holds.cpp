#include "coordinator/services/table_holds.h"

#include <algorithm>

#include "base/crypto.h"

namespace varve::coordinator {
namespace {

constexpr const char* kService = "hold";
constexpr Duration kLongestUnrenewed = 3 * TableHolds::kRenewalPeriod;
constexpr Duration kPatience = 200ms;

}  // namespace

TableHolds::Hold::Hold(TableHolds& holds, catalog::TableId table)
    : holds_(holds), table_(table), rank_(WallNow().time_since_epoch().count(), RandomId()) {}

TableHolds::Hold::~Hold() {
  const Entry over{table_, Now()};
  holds_.Note(rank_, over);
  holds_.Tell(rank_, over);
}

void TableHolds::Hold::BeginTry(Duration limit, const Cancellation& cancel) {
  holds_.Await([&](const Rank& rank, const Entry& other) { return other.table == table_ && rank < rank_; }, cancel);
  const Entry entry{table_, Now() + limit, true};
  holds_.Note(rank_, entry);
  const Instant deadline = Now() + kPatience;
  for (const auto& call : holds_.Tell(rank_, entry)) call.wait_until(deadline);
}

void TableHolds::Serve(net::Server& server) {
  server.ServeCalls(kService, [this](const std::string& bytes) {
    pb::TableHold hold;
    if (!hold.ParseFromString(bytes)) throw Error(sqlstate::kProtocolViolation, "malformed hold");
    Note({hold.since_us(), hold.id()},
         {hold.table_id(), Now() + std::min(Duration(hold.left_us()), kLongestUnrenewed)});
    return std::string();
  });
}

void TableHolds::Renew() {
  const std::lock_guard lock(mutex_);
  std::erase_if(entries_, [](const auto& entry) { return entry.second.until <= Now(); });
  for (const auto& [rank, entry] : entries_) {
    if (entry.is_own) Tell(rank, entry);
  }
}

void TableHolds::AwaitHolders(const std::set<catalog::TableId>& tables, const Cancellation& cancel) {
  Await([&](const Rank&, const Entry& entry) { return tables.contains(entry.table); }, cancel);
}

void TableHolds::Note(const Rank& rank, const Entry& entry) {
  const std::lock_guard lock(mutex_);
  // One that is over stays until the next renewal, so that a late message does not bring it back.
  Entry& known = entries_.try_emplace(rank, entry).first->second;
  if (entry.is_own || known.until > Now()) known = entry;
  changed_.notify_all();
}

std::vector<std::future<std::string>> TableHolds::Tell(const Rank& rank, const Entry& entry) {
  pb::TableHold hold;
  hold.set_since_us(rank.first);
  hold.set_id(rank.second);
  hold.set_table_id(entry.table);
  hold.set_left_us(std::chrono::duration_cast<Duration>(entry.until - Now()).count());
  return cluster_.CallCoordinators(kService, hold.SerializeAsString());
}

void TableHolds::Await(const std::function<bool(const Rank&, const Entry&)>& is_ahead, const Cancellation& cancel) {
  std::unique_lock lock(mutex_);
  std::vector<Rank> ahead;
  for (const auto& [rank, entry] : entries_) {
    if (is_ahead(rank, entry)) ahead.push_back(rank);
  }
  for (const Rank& rank : ahead) {
    const auto until = [&] { return entries_.contains(rank) ? entries_.at(rank).until : Instant(); };
    while (until() > Now()) {
      cancel.ThrowIfCanceled();
      changed_.wait_until(lock, cancel.token(), until(), [&] { return until() <= Now(); });
    }
  }
}

}  // namespace varve::coordinator
