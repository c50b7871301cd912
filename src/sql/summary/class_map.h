#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "sql/summary/hashes.h"

namespace varve::sql {

// What one look-up finds at one version of its tables. A *member* is a value for which it finds a row, and members for
// which it finds the same columns are in one *class*, as the products of one category are.
struct ClassMap {
  struct Member {
    int64_t code = 0;    // This is the value's CodeText.
    Digest digest = {};  // This is its MemberDigestText.

    auto operator<=>(const Member&) const = default;
  };
  struct Entry {
    Member member;
    Digest found = {};  // This is the digest of what the look-up finds for it.

    auto operator<=>(const Entry&) const = default;
  };

  // Returns null if the value is no member.
  const Entry* Find(const Member& value) const;
  // Whether it finds at most one row for each value. Only then can a summary have its classes as keys.
  bool IsUnique() const;

  std::vector<Entry> entries;  // They ascend.
};

using Members = std::vector<ClassMap::Member>;

// Returns the codes of ascending members, without repeats.
std::vector<int64_t> CodesOf(const Members& members);

// How the classes of two versions of one look-up differ. Both must be unique, and outlive this.
class ClassChange {
 public:
  ClassChange(const ClassMap& before, const ClassMap& after);

  // Returns the codes of the members that were added, removed, or put into another class, ascending. There are none if
  // classes have only been renamed, since cells do not store what is looked up.
  const std::vector<int64_t>& moved() const { return moved_codes_; }

  // Returns all members of the classes that these or the moved members have had or got, ascending. So the result is
  // made of whole classes in both versions. It is empty if one of them is no member in one version: it then shares a
  // class with every value that the look-up does not find, and those cannot be listed. With `only_former`, it takes
  // only the classes that they have had, as those were.
  std::optional<Members> WholeClassesOf(std::span<const ClassMap::Member> members, bool only_former = false) const;

 private:
  const ClassMap& before_;
  const ClassMap& after_;
  Members moved_;
  std::vector<int64_t> moved_codes_;
};

}  // namespace varve::sql
