#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <tuple>
#include <unordered_map>
#include <vector>

#include "base/error.h"
#include "pgwire/claim.h"

namespace varve::pgwire {

// Decides which of the requests that wait for a thread gets the next one, and which are refused. No I/O and no lock.
//
// A *lane* has one user's requests of one kind for one warehouse, and lanes take turns. So if Ada has sent 3,000 tiles
// and Bob sends one, his is the second to start. While a warehouse's gate is not open, it holds back each lane of
// queries that runs its equal share or more. The queries for one warehouse form a *line*, which takes any burst. Once a
// line stands, it is cut to what can start in time, and the longest lane loses its newest. Other requests are shed only
// at their own timeouts.
//
// Each request that was added is given out once, by TakeNext, Shed or Withdraw. The caller owes a Leave for each that
// TakeNext gave, and a Shed every few milliseconds while any waits. See journal/overload.md.
class WaitingRoom {
 public:
  using Id = uint64_t;

  struct Start {
    Id id = 0;
    Pass pass;
  };

  struct Refusal {
    Id id = 0;
    Error reason;
  };

  Id Add(const Claim& claim, Instant now);
  // Takes the request out, and returns whether it was still waiting.
  bool Withdraw(Id id);
  bool HasNext() { return FindNext() != nullptr; }
  std::optional<Start> TakeNext(Instant now);
  void Leave(Id id);
  std::vector<Refusal> Shed(Instant now);

  size_t waiting() const { return waiting_; }

 private:
  struct Line;
  using LaneKey = std::pair<uint64_t, Claim::Kind>;

  struct Lane {
    Line* line = nullptr;
    LaneKey key;
    std::set<Id> waiting;
    size_t running = 0;
    uint64_t turn = 0;

    bool has_queries() const { return key.second != Claim::Kind::kOther; }
  };
  // The lanes in which requests wait, by their turns.
  using Turns = std::map<uint64_t, Lane*>;

  struct Line {
    std::shared_ptr<Gate> gate;
    std::map<LaneKey, Lane> lanes;  // Only those in which a request waits or runs.
    size_t running = 0;

    // The rest is about queries alone.
    size_t waiting = 0;
    Turns turns;
    std::set<std::tuple<size_t, Id, Lane*>> by_length;  // Between lanes of one length, the newest request decides.
    std::deque<Instant> recent_starts;
    Instant rush_began;
    size_t longest_in_rush = 0;
    bool stands = false;

    Gate::State state() const { return gate ? gate->state.load() : Gate::State::kOpen; }
    // The gate holds back the lanes that run this many or more.
    size_t HeldFrom() const {
      if (state() == Gate::State::kOpen) return SIZE_MAX;
      return std::max<size_t>(running / lanes.size(), gate->is_flooded_by_one ? 1 : 0);
    }
    bool has_free_pass() const { return !gate || gate->passes < gate->most_passes; }
  };

  struct Request {
    Lane* lane = nullptr;
    Instant deadline;
    bool has_own_timeout = false;
  };

  Lane* FindNext();
  static Claim::Kind LongestLaneOf(uint64_t user, const Line& line);
  void Enlist(Id id, Line& line, LaneKey key);
  void Delist(Id id);
  void Index(Lane& lane);
  void Unindex(Lane& lane);
  static void DropIfUnused(Lane& lane);
  static size_t RoomIn(Line& line, Instant now);
  void Refuse(Id id, Error reason, std::vector<Refusal>& refusals);

  std::map<const Gate*, Line> lines_;
  Turns others_;  // The lanes that have no queries, of all lines.
  std::unordered_map<Id, Request> requests_;
  std::set<std::pair<Instant, Id>> deadlines_;  // Of the requests that wait.
  size_t waiting_ = 0;
  Id last_id_ = 0;
  uint64_t last_turn_ = 0;
};

}  // namespace varve::pgwire
