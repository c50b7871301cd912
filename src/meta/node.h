#pragma once

#include <map>
#include <vector>

#include "meta/effects.h"
#include "meta/stored_log.h"

namespace varve::meta {

// What replicas and followers have in common: a state machine without I/O that keeps a copy of the log, and fills the
// gaps in it from whoever has more, or else from the store. The public methods are its inputs. One that throws has
// found the log damaged, too new or not its own, and the node must get no further input.
class Node {
 public:
  Node(const Node&) = delete;
  virtual ~Node() = default;

  void Receive(Clocks clocks, NodeId from, const pb::Message& message);
  void Tick(Clocks clocks);
  void StoreCallEnded(Clocks clocks, uint64_t id, bool succeeded);
  // The link to `peer` opened or closed. These only save time: safety and progress do not depend on them.
  void Connected(Clocks clocks, NodeId peer);
  void Disconnected(Clocks clocks, NodeId peer);

  const LogTail& tail() const { return tail_; }

 protected:
  Node(size_t replica_count, const LogSizes& sizes, Effects& effects);

  // Whether the node talks to others yet.
  virtual bool IsActive() const = 0;
  virtual bool MayAnswerReads() const { return false; }
  virtual bool MayTakeSlots() const { return true; }
  virtual catalog::Catalog CopyCatalog() const = 0;
  // Fills in the fields that are particular to the role.
  virtual void Describe(pb::Message& status) const = 0;
  virtual void OnMessage(NodeId from, const pb::Message& message) = 0;
  virtual void OnTick() = 0;
  virtual void OnConnected(NodeId /*peer*/) {}
  virtual void OnDisconnected(NodeId /*peer*/) {}
  // Does whatever the state now calls for. Follows every input.
  virtual void Advance() = 0;

  size_t replica_count() const { return replica_heads_.size(); }
  pb::Message Status() const;
  // The highest slot that a majority of the replicas has. What a replica once reported still counts after it restarts,
  // since it then reads the log to its end before it speaks.
  Slot confirmed() const { return confirmed_; }
  void NoteHead(NodeId peer, Slot head);
  Task CatchUpFromStore(Slot decided);

  Effects& effects_;
  Clocks clocks_;
  StoreCalls calls_;
  LogTail tail_;
  StoredCheckpoints checkpoints_;
  StoredLog stored_log_;
  Task reader_;

 private:
  void Answer(NodeId from, const pb::Message& message);

  std::vector<Slot> replica_heads_;
  Slot confirmed_ = 0;
  // When to give up on the fetch that each peer was sent.
  std::map<NodeId, Instant> fetch_deadlines_;
};

}  // namespace varve::meta
