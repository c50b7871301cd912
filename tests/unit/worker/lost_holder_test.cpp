#include <gtest/gtest.h>

#include <thread>

#include "base/files.h"
#include "base/time.h"
#include "exec/shuffle/session.h"
#include "exec/shuffle/slice.h"

namespace varve::worker {
namespace {

constexpr uint64_t kHolder = 7;

exec::pb::ShuffleTask TaskWithOutputAt(uint64_t holder) {
  exec::pb::ShuffleTask task;
  task.mutable_locations()->add_holders()->set_worker(holder);
  auto& input = *task.mutable_locations()->add_inputs();
  input.add_ids(1);
  input.add_holders(0);
  return task;
}

TEST(LostHolder, AReadThatWouldWaitForEverFailsOnceTheCoordinatorGivesUp) {
  const ScratchDir dir;
  exec::ShuffleStore store({dir.path(), 1 << 20, 1 << 20});
  std::promise<std::string> never;
  exec::ShuffleSession session(store, [&](const auto&...) { return never.get_future(); }, TaskWithOutputAt(kHolder));
  const Cancellation cancel;
  exec::SliceFetcher fetcher(session, 0, {}, {}, cancel);

  session.GiveUpOn(kHolder);
  EXPECT_THROW(fetcher.Next(), Error);
  EXPECT_EQ(session.unreadable(), kHolder);
}

TEST(LostHolder, IsReadAgainOnceAnOutputMovesThere) {
  const ScratchDir dir;
  exec::ShuffleStore store({dir.path(), 1 << 20, 1 << 20});
  const auto fetch = [](const auto&...) {
    return std::async(std::launch::async, [] {
      std::this_thread::sleep_for(100ms);
      std::string reply;
      exec::AppendHeader(reply, exec::ReplyHeader{.outputs_done = 1});
      return reply;
    });
  };
  exec::ShuffleSession session(store, fetch, TaskWithOutputAt(kHolder + 1));
  session.GiveUpOn(kHolder);
  session.Relocate(TaskWithOutputAt(kHolder).locations());

  const Cancellation cancel;
  EXPECT_TRUE(exec::SliceFetcher(session, 0, {}, {}, cancel).Next());
}

}  // namespace
}  // namespace varve::worker
