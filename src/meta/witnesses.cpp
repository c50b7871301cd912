#include "meta/witnesses.h"

#include <spdlog/spdlog.h>

#include "base/crypto.h"
#include "base/error.h"
#include "base/hash.h"
#include "base/take_reply.h"
#include "meta/majority.h"
#include "meta/stored_checkpoints.h"
#include "net/caller.h"
#include "store/outage.h"
#include "store/write_guard.h"

namespace varve::meta {
namespace {

constexpr Duration kLookPause = 1s;
// A key that has not been named for so long is forgotten once another is.
constexpr Duration kSilenceOfEndedProcess = 2s;
// One may come of a replica that has just started again.
constexpr int kMissesOfForeign = 2;
constexpr std::string_view kUnwritten = "unwritten:";
constexpr size_t kMostEarlierWitnesses = 1000;
constexpr const char* kProbeService = "meta-probe";
// The replica asks its store twice before it answers, and that may be slow.
constexpr Duration kProbeLimit = 20s;

bool TryToLeave(store::ObjectStore& store, const std::string& key) try {
  return store.Create(key, "") == store::CreateOutcome::kCreated || store.Get(key);
} catch (const Error& error) {
  if (!store::IsRefusal(error)) throw;
  spdlog::warn("{}", error.what());
  return false;
}

void CreateWitness(store::ObjectStore& store, const std::string& key) {
  // It harms no other database. And a store that ignores conditions may have lost the last slot, which would hide why.
  const store::WriteGuard unchecked([] {});
  if (store.Create(key, "") != store::CreateOutcome::kCreated && !store.Get(key)) {
    throw Error(sqlstate::kUnavailable, "it does not take {}", key);
  }
  if (store.Create(key, "") == store::CreateOutcome::kCreated) {
    throw Error(sqlstate::kNotSupported, "the object store ignores If-None-Match, so it would lose commits");
  }
}

}  // namespace

std::string UnwrittenWitness(const std::string& key) { return std::string(kUnwritten) + key; }

std::vector<std::string> LeaveWitness(store::ObjectStore& store, const std::string& key, LogPosition last, Slot term) {
  CreateWitness(store, key);
  RequireHistory(store, last);
  if (const std::string seal = NumberedKey(kSealPrefix, last.slot); !store.Get(seal))
    store.Put(seal, EncodeSeal(last.hash));
  std::vector<std::string> others;
  for (store::ObjectInfo& object : store.List(key.substr(0, key.rfind('-') + 1), "", kMostEarlierWitnesses)) {
    if (!object.key.starts_with(key)) others.push_back(std::move(object.key));
  }
  // The replicas that took over have other addresses.
  if (store.Get(NumberedKey(kTakeOverPrefix, term))) others.clear();
  return others;
}

void ProbeOwnAddress(const net::Address& address, const std::string& secret, const std::string& key) {
  try {
    if (TakeReply(net::Caller(secret).Call(address, kProbeService, key, kProbeLimit)) == key) return;
  } catch (const std::exception&) {
    return;
  }
  throw Error(sqlstate::kCorrupt, "another process answers at this replica's address, {}", address.ToString());
}

void ServeProbes(net::Server& server, std::shared_ptr<store::ObjectStore> store, std::string witness,
                 std::shared_ptr<const SharedPosition> last, std::shared_ptr<std::atomic<bool>> is_probed) {
  server.ServeCalls(kProbeService, [store = std::move(store), witness = std::move(witness), last = std::move(last),
                                    is_probed = std::move(is_probed)](std::string probe) {
    // That shows no more than who answers at the address.
    if (probe == witness) return witness;
    RequireSealOrHistory(*store, last->Get());
    if (probe.empty()) return store->Url();
    if (!store->Get(witness + probe)) return std::string();
    *is_probed = true;
    return witness;
  });
}

void RequireWitness(store::ObjectStore& store, const std::string& key) {
  if (store.Get(key)) return;
  throw Error(sqlstate::kCorrupt,
              "the store no longer has this replica's {}: it was emptied or restored, or other replicas have taken it "
              "over",
              key);
}

void RequireHistory(store::ObjectStore& store, LogPosition position) {
  if (position.slot == 0) return;
  const std::optional<std::string> bytes = store.Get(NumberedKey(kSlotPrefix, position.slot));
  if (bytes && HashBytes(*bytes) == position.hash) return;
  const Slot newest = NewestCheckpoint(store, position.slot);
  if (newest < position.slot) throw HistoryIsGone(position.slot);
  const std::string key = NumberedKey(kCheckpointPrefix, newest);
  const std::optional<std::string> manifest = store.Get(key);
  if (!manifest) throw Error(sqlstate::kUnavailable, "{} has just been replaced", key);
  if (!Ancestry(Decoding(key, [&] { return DecodeManifest(*manifest); })).Includes(position)) {
    throw HistoryIsGone(position.slot);
  }
}

void RequireSealOrHistory(store::ObjectStore& store, LogPosition position) {
  if (store.Get(NumberedKey(kSealPrefix, position.slot)) != EncodeSeal(position.hash)) RequireHistory(store, position);
}

size_t Witnesses::CountReplicas(bool (*has)(const Case&)) const {
  return std::ranges::count_if(cases_ | std::views::values, [has](const auto& by_key) {
    return std::ranges::any_of(by_key | std::views::values, has);
  });
}

size_t Witnesses::CountProved() const {
  return CountReplicas([](const Case& one) { return one.verdict == Verdict::kProved; });
}

bool Witnesses::IsOutsider() const {
  const size_t foreign =
      CountReplicas([](const Case& one) { return one.verdict == Verdict::kForeign && one.misses >= kMissesOfForeign; });
  return foreign >= Majority(options_.replicas.size());
}

void Witnesses::RequireInsider() const {
  if (!IsOutsider()) return;
  throw Error(sqlstate::kCorrupt,
              "the replicas have another store, or it was restored since this node started: all nodes must use one "
              "location, and start again after a restore");
}

bool Witnesses::IsAtAddress(size_t replica, const std::string& key) const {
  const std::string witness = key.substr(key.starts_with(kUnwritten) ? kUnwritten.size() : 0);
  return TakeReply(
             net::Caller(options_.secret).Call(options_.replicas[replica], kProbeService, witness, kProbeLimit)) ==
         witness;
}

// Nothing is written to a store that lacks the witness. A probe's key begins with it, so that it is cleared with it.
Witnesses::Verdict Witnesses::Look(size_t replica, const std::string& key, const StoreCall& check_self) const {
  const bool is_written = !key.starts_with(kUnwritten);
  if (is_written && !store_->Get(key)) return IsAtAddress(replica, key) ? Verdict::kForeign : Verdict::kStranger;
  try {
    check_self(*store_);
  } catch (const Error& error) {
    if (error.code() != sqlstate::kCorrupt) throw;
    spdlog::error("{}; start the node again", error.what());
    return Verdict::kForeign;
  }
  if (!IsAtAddress(replica, key)) return Verdict::kStranger;
  net::Caller caller(options_.secret);
  std::string probe = "." + Hex(RandomBytes(16));
  if (!is_written || !TryToLeave(*store_, key + probe)) probe.clear();
  std::future<std::string> answer = caller.Call(options_.replicas[replica], kProbeService, probe, kProbeLimit);
  if (probe.empty()) {
    const std::string url = TakeReply(std::move(answer));
    if (!url.empty() && url == store_->Url()) return Verdict::kPresumed;
    throw Error(sqlstate::kUnavailable, "it has another URL for it, and the store takes no writes");
  }
  answer.wait();
  store_->Delete(std::vector{key + probe});
  return TakeReply(std::move(answer)) == key ? Verdict::kProved : Verdict::kForeign;
}

bool Witnesses::IsOurs(size_t replica, const std::string& key) {
  if (key.empty()) return false;
  const Instant now = Now();
  Case& known = cases_[replica][key];
  known.last_named = now;
  std::erase_if(cases_[replica],
                [&](const auto& other) { return now - other.second.last_named > kSilenceOfEndedProcess; });
  if (known.verdict == Verdict::kProved) return true;
  if (now >= known.next_look) {
    known.next_look = Instant::max();
    ++looks_;
    threads_.Submit([this, replica, key, check_self = options_.check_self()] {
      Verdict verdict = Verdict::kUnknown;
      try {
        verdict = Look(replica, key, check_self);
      } catch (const std::exception& error) {
        spdlog::warn("cannot tell yet whether replica {} has this node's store: {}", replica, error.what());
      }
      loop_.Post([this, replica, key, verdict] { Note(replica, key, verdict); });
    });
  }
  return known.verdict == Verdict::kPresumed;
}

void Witnesses::Note(size_t replica, const std::string& key, Verdict verdict) {
  --looks_;
  if (!cases_[replica].contains(key)) return;
  Case& known = cases_[replica][key];
  if (verdict == Verdict::kStranger && known.verdict != verdict) {
    spdlog::warn("a process speaks as replica {}, but another answers at that address; it is ignored", replica);
  } else if (verdict > Verdict::kStranger) {
    // One process has the address, so whichever had it before must show that again.
    for (auto& [other_key, other] : cases_[replica]) {
      if (other_key != key && other.verdict > Verdict::kStranger) other = {other.last_named};
    }
  }
  if (verdict != Verdict::kUnknown) known.verdict = verdict;
  known.next_look = Now() + kLookPause;
  if (verdict == Verdict::kForeign && ++known.misses == kMissesOfForeign) {
    spdlog::error("replica {} has another store than this node: all nodes must use one store location", replica);
  }
  options_.on_verdict();
}

}  // namespace varve::meta
