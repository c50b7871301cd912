#include "meta/node.h"

#include "base/error.h"
#include "meta/majority.h"

namespace varve::meta {
namespace {

constexpr Duration kFetchTimeout = 1s;

}  // namespace

Node::Node(size_t replica_count, const LogSizes& sizes, Effects& effects)
    : effects_(effects),
      calls_(effects),
      tail_(sizes.tail_slots),
      checkpoints_(sizes, calls_, [this] { return CopyCatalog(); }),
      stored_log_(sizes, calls_, tail_, checkpoints_),
      replica_heads_(replica_count) {}

void Node::Receive(Clocks clocks, NodeId from, const pb::Message& message) {
  clocks_ = clocks;
  OnMessage(from, message);
  if (!IsActive()) return;
  NoteHead(from, message.head());
  for (int i = 0; i < message.slots_size() && MayTakeSlots(); ++i) {
    tail_.Append(message.first_slot() + i, message.slots(i));
  }
  if (message.first_slot() != 0) fetch_deadlines_.erase(from);
  Answer(from, message);
  Advance();
}

void Node::Answer(NodeId from, const pb::Message& message) {
  bool fetch = false;
  const bool is_behind = message.head() > tail_.head() && MayTakeSlots();
  if (is_behind && message.forgotten() > tail_.head()) {
    if (!reader_.running()) reader_.Start(CatchUpFromStore(message.forgotten()));
  } else if (is_behind && clocks_.now >= fetch_deadlines_[from]) {
    fetch_deadlines_[from] = clocks_.now + kFetchTimeout;
    fetch = true;
  }
  const bool echo_round = message.round() != 0 && from >= replica_count();
  if (!fetch && !echo_round && !message.fetch()) return;

  pb::Message answer = Status();
  answer.set_fetch(fetch);
  if (echo_round && MayAnswerReads()) answer.set_round(message.round());
  if (message.fetch()) tail_.CopySlots(message.head(), answer);
  effects_.Send(from, answer);
}

Task Node::CatchUpFromStore(Slot decided) {
  co_await stored_log_.ReadToEnd();
  if (tail_.head() >= decided) co_return;
  throw Error(sqlstate::kCorrupt,
              "the metadata log in this node's store ends at slot {}, but other nodes are past slot {}: all nodes must "
              "use one store location",
              tail_.head(), decided);
}

void Node::Tick(Clocks clocks) {
  clocks_ = clocks;
  calls_.Tick(clocks.now);
  OnTick();
  Advance();
}

void Node::StoreCallEnded(Clocks clocks, uint64_t id, bool succeeded) {
  clocks_ = clocks;
  calls_.Ended(id, succeeded);
  Advance();
}

void Node::Connected(Clocks clocks, NodeId peer) {
  clocks_ = clocks;
  fetch_deadlines_.erase(peer);
  OnConnected(peer);
  Advance();
}

void Node::Disconnected(Clocks clocks, NodeId peer) {
  clocks_ = clocks;
  fetch_deadlines_.erase(peer);
  OnDisconnected(peer);
  Advance();
}

pb::Message Node::Status() const {
  pb::Message status;
  status.set_head(tail_.head());
  status.set_forgotten(tail_.forgotten());
  Describe(status);
  return status;
}

void Node::NoteHead(NodeId peer, Slot head) {
  if (peer >= replica_count() || head <= replica_heads_[peer]) return;
  replica_heads_[peer] = head;
  confirmed_ = ReachedByMajority(replica_heads_);
}

}  // namespace varve::meta
