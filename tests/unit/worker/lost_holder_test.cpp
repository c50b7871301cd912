#include <gtest/gtest.h>

#include "base/files.h"
#include "exec/shuffle/session.h"

namespace varve::worker {
namespace {

TEST(LostHolder, AReadThatWouldWaitForEverFailsOnceTheCoordinatorGivesUp) {
  constexpr uint64_t kHolder = 7;
  const ScratchDir dir;
  exec::ShuffleStore store({dir.path(), 1 << 20, 1 << 20});
  exec::pb::ShuffleTask task;
  task.mutable_locations()->add_holders()->set_worker(kHolder);
  auto& input = *task.mutable_locations()->add_inputs();
  input.add_ids(1);
  input.add_holders(0);
  std::promise<std::string> never;
  exec::ShuffleSession session(store, [&](const auto&...) { return never.get_future(); }, task);
  const Cancellation cancel;
  exec::SliceFetcher fetcher(session, 0, {}, {}, cancel);

  session.GiveUpOn(kHolder);
  EXPECT_THROW(fetcher.Next(), Error);
  EXPECT_EQ(session.unreadable(), kHolder);
}

}  // namespace
}  // namespace varve::worker
