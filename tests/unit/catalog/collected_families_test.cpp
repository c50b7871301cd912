// The same random history runs in two catalogs, and only one of them is collected.
#include <random>
#include <ranges>

#include "catalog/limits.h"
#include "past_rights.h"

namespace varve::catalog {
namespace {

class Twins {
 public:
  Twins() {
    pending_.push_back(CreateAnn());
    Commit();
  }

  // It replaces the name's holder, if there is one, and commits.
  void Make(const std::string& name, bool is_protected, bool is_granted, bool is_kept) {
    pb::Operation create = Create(name);
    create.set_keeps_grants(Has(name));
    if (Has(name)) pending_.push_back(Drop(name, holders_.at(name)));
    const TableId id = holders_[name] = ++last_id_;
    is_protected_[id] = is_protected;
    if (is_kept) kept_.insert(id);
    log_ += fmt::format("create {} {}{}{}{}; ", name, id, is_protected ? " protected" : "",
                        is_granted ? " granted" : "", is_kept ? " kept" : "");
    pending_.insert(pending_.end(),
                    {create, SetRetention(name, 0, is_kept ? 1000h : 0h), Secure(name, 0, is_protected)});
    if (is_granted) pending_.push_back(GrantToAnn(name, 0));
    Commit();
  }

  void Move(const std::string& from, const std::string& to) {
    const TableId id = holders_[to] = holders_.extract(from).mapped();
    log_ += fmt::format("{} to {}; ", from, to);
    pending_.insert(pending_.end(), {Rename(from, id, to), Secure(to, id, is_protected_.at(id))});
  }

  void Remove(const std::string& name) {
    log_ += fmt::format("drop {}; ", name);
    pending_.push_back(Drop(name, holders_.extract(name).mapped()));
  }

  void Commit() {
    if (pending_.empty()) return;
    pb::Write write;
    for (const pb::Operation& operation : std::exchange(pending_, {})) *write.add_operations() = operation;
    write.set_base_version(whole_.replica.version());
    write.set_rules(kRules);
    EXPECT_EQ(whole_.Commit(write), collected_.Commit(write));
    collected_.Age(2h);
    if (collected_.replica.version() % 8 == 0) collected_.RestartFromCheckpoint();
    log_ += "commit; ";
    for (const auto& [name, id] : holders_) {
      if (kept_.contains(id)) pasts_.emplace_back(name, whole_.replica.version());
    }
  }

  bool Has(const std::string& name) const { return holders_.contains(name); }
  const std::string& log() const { return log_; }

  // This names a past that collection has opened, if there is one, and counts those that it has left open.
  std::string OpenedPast(int& still_open) {
    for (const auto& [name, version] : pasts_) {
      if (!AnnsRefusal(collected_, name, version).empty()) continue;
      if (!AnnsRefusal(whole_, name, version).empty()) return fmt::format("{} at {}", name, version);
      ++still_open;
    }
    return "";
  }

 private:
  LocalCatalog whole_{1h};
  LocalCatalog collected_{1h};
  std::vector<pb::Operation> pending_;
  TableId last_id_ = 0;
  std::map<std::string, TableId> holders_;
  std::map<TableId, bool> is_protected_;
  std::set<TableId> kept_;
  std::vector<std::pair<std::string, Version>> pasts_;
  std::string log_;
};

TEST(CollectedFamiliesTest, CollectionOpensNoPast) {
  int still_open = 0;
  for (int seed = 0; seed < 1000; ++seed) {
    std::mt19937 random(seed);
    const auto any_name = [&] { return std::string(1, "abcd"[random() % (2 + seed % 3)]); };
    Twins twins;
    for (int step = 0; step < 40; ++step) {
      const std::string name = any_name();
      const std::string other = any_name();
      const bool is_protected = random() % 3 == 0;
      if (!twins.Has(name) || random() % 8 == 0) {
        twins.Make(name, is_protected, random() % 4 != 0, step < 3);
      } else if (twins.Has(other)) {
        twins.Remove(name);
      } else {
        twins.Move(name, other);
      }
      if (random() % 2 == 0) twins.Commit();
      ASSERT_EQ(twins.OpenedPast(still_open), "") << twins.log();
    }
  }
  EXPECT_GT(still_open, 10'000);
}

}  // namespace
}  // namespace varve::catalog
