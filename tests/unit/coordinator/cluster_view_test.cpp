#include "coordinator/system/cluster_view.h"

#include <gtest/gtest.h>

#include <thread>

#include "support/meta_cluster.h"

namespace varve::coordinator {
namespace {

TEST(ClusterView, WaitsForTheReportOfABusyCoordinator) {
  net::EventLoop loop;
  net::Server busy(loop, net::Address(), "test");
  busy.ServeCalls("activity", [](const std::string&) {
    std::this_thread::sleep_for(ClusterView::kPatience + 200ms);
    pb::Activity activity;
    activity.set_coordinator("busy");
    return activity.SerializeAsString();
  });
  const auto roster = std::make_shared<placement::Roster>();
  placement::pb::Member& member = roster->members.emplace_back();
  member.set_name("busy");
  member.set_role(placement::pb::Member::COORDINATOR);
  member.set_address(busy.address().ToString());

  const testing::MetaCluster replicas;
  const auto meta = replicas.NewClient();
  Admission admission;
  const QueryLog log(admission, {});
  ClusterView view("own", "test", log, *meta);
  view.OnRoster(roster);
  size_t reports = 0;
  EXPECT_NO_THROW(reports = view.Queries().size());
  EXPECT_EQ(reports, 2);
  loop.Stop();
}

}  // namespace
}  // namespace varve::coordinator
