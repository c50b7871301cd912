#include "coordinator/system/cluster_view.h"

#include <gtest/gtest.h>

#include <thread>

#include "support/meta_cluster.h"

namespace varve::coordinator {
namespace {

// Another coordinator, which calls `before_reporting_` each time that it is asked.
class BusyCoordinator : public ::testing::Test {
 protected:
  BusyCoordinator() {
    busy_.ServeCalls("activity", [this](const std::string&) {
      ++calls_;
      before_reporting_();
      pb::Activity activity;
      activity.set_coordinator("busy");
      return activity.SerializeAsString();
    });
    view_.OnRoster(NewRoster());
  }
  ~BusyCoordinator() override { loop_.Stop(); }

  std::shared_ptr<placement::Roster> NewRoster() const {
    auto roster = std::make_shared<placement::Roster>();
    placement::pb::Member& member = roster->members.emplace_back();
    member.set_name("busy");
    member.set_role(placement::pb::Member::COORDINATOR);
    member.set_address(busy_.address().ToString());
    return roster;
  }

  const testing::MetaCluster replicas_;
  const std::shared_ptr<meta::Client> meta_ = replicas_.NewClient();
  Admission admission_;
  QueryLog log_{admission_, {}};
  ClusterView view_{"own", "test", log_, *meta_};
  std::function<void()> before_reporting_;
  std::atomic<int> calls_ = 0;
  net::EventLoop loop_;
  net::Server busy_{loop_, net::Address(), "test"};
};

TEST_F(BusyCoordinator, IsAwaitedForLongerThanASilentOne) {
  before_reporting_ = [] { std::this_thread::sleep_for(9s); };
  size_t reports = 0;
  EXPECT_NO_THROW(reports = view_.Queries().size());
  EXPECT_EQ(reports, 2);
}

TEST_F(BusyCoordinator, IsAskedOnlyOnceThoughTheRosterChanges) {
  before_reporting_ = [this] {
    view_.OnRoster(NewRoster());
    std::this_thread::sleep_for(300ms);
  };
  size_t reports = 0;
  EXPECT_NO_THROW(reports = view_.Queries().size());
  EXPECT_EQ(reports, 2);
  EXPECT_EQ(calls_, 1);
}

}  // namespace
}  // namespace varve::coordinator
