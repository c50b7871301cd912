#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace varve::sql {

// What one look-up finds at one version of its tables. A *member* is a value for which it finds a row, and members for
// which it finds the same columns are in one *class*, as the products of one category are.
struct ClassMap {
  struct Entry {
    int64_t member = 0;  // This is the value's CodeText.
    int64_t found = 0;   // This is a hash of what the look-up finds for it.

    auto operator<=>(const Entry&) const = default;
  };

  // Whether it finds at most one row for each value. Only then can a summary have its classes as keys.
  bool IsUnique() const;

  std::vector<Entry> entries;  // They ascend.
};

// How the classes of two versions of one look-up differ. Both must be unique, and outlive this.
class ClassChange {
 public:
  ClassChange(const ClassMap& before, const ClassMap& after);

  // Returns the members that were added, removed, or put into another class, ascending. There are none if classes have
  // only been renamed, since cells do not store what is looked up.
  const std::vector<int64_t>& moved() const { return moved_; }

  // Returns all members of the classes that these or the moved members have had or got, ascending. So the result is
  // made of whole classes in both versions. It is empty if one of them is no member in one version: it then shares a
  // class with every value that the look-up does not find, and those cannot be listed. With `only_former`, it takes
  // only the classes that they have had, as those were.
  std::optional<std::vector<int64_t>> WholeClassesOf(std::span<const int64_t> members, bool only_former = false) const;

 private:
  const ClassMap& before_;
  const ClassMap& after_;
  std::vector<int64_t> moved_;
};

}  // namespace varve::sql
