#pragma once

#include <condition_variable>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "base/cancel.h"
#include "base/time.h"
#include "catalog/ids.h"

namespace varve::coordinator {

// Lets the statements that would rewrite the same file take turns, where only one of them could commit. A queue follows
// its file into the files that replace it. It saves work and decides nothing: commits still check for conflicts.
class RewriteQueues {
  struct Queue;

 public:
  // A longer turn holds nobody up: its statement catches up on what others commit meanwhile.
  static constexpr Duration kLongestTurn = 3s;

  // One statement's place. It stands in one queue at most, so nobody waits in a circle.
  class Place {
   public:
    explicit Place(RewriteQueues& queues) : queues_(queues) {}
    Place(const Place&) = delete;
    ~Place();

    // Call for each file to be replaced, and each that replaces it. False if others are ahead in that file's queue.
    bool Claim(catalog::FileId file);
    void AwaitTurn(const Cancellation& cancel);

   private:
    RewriteQueues& queues_;
    std::shared_ptr<Queue> queue_;
  };

 private:
  struct Queue {
    std::list<Place*> places;  // The first has its turn.
    Instant turn_began = Now();
    std::list<catalog::FileId> files;
    std::condition_variable_any moved;
  };

  std::mutex mutex_;
  std::map<catalog::FileId, std::shared_ptr<Queue>> by_file_;
};

}  // namespace varve::coordinator
