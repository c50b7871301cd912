#include "catalog/index_node.h"

#include <algorithm>
#include <iterator>

namespace varve::catalog {

std::vector<IndexedFile> IndexNode::Files() const {
  if (!is_segment()) return {};
  std::vector<IndexedFile> files = block.Unpack();
  auto file = files.begin();
  for (const Life& life : lives) {
    for (const auto end = file + life.files; file != end; ++file) {
      file->added = life.added;
      file->removed = life.removed;
    }
  }
  return files;
}

void IndexNode::SetLives(std::span<const IndexedFile> files) {
  lives.clear();
  for (const IndexedFile& file : files) {
    const bool same = !lives.empty() && lives.back().added == file.added && lives.back().removed == file.removed;
    if (!same) lives.push_back({file.added, file.removed});
    ++lives.back().files;
  }
  lives.shrink_to_fit();
}

void IndexNode::ComputeVersions() {
  first_added = is_segment() ? lives.front().added : children.front()->first_added;
  last_added = is_segment() ? lives.back().added : children.back()->last_added;
  first_removed = kNever;
  last_removed = 0;
  last_removal = 0;
  const auto include = [&](Version first, Version last, Version removal) {
    first_removed = std::min(first_removed, first);
    last_removed = std::max(last_removed, last);
    last_removal = std::max(last_removal, removal);
  };
  for (const Life& life : lives) include(life.removed, life.removed, life.removed == kNever ? 0 : life.removed);
  for (const IndexNodePtr& child : children) include(child->first_removed, child->last_removed, child->last_removal);
}

IndexEntries IndexEntries::Of(const IndexNode& node) { return {node.Files(), node.children, node.stats.Unpack()}; }

void IndexEntries::Add(const IndexedFile& file, StatsRow row) {
  files.push_back(file);
  stats.push_back(std::move(row));
}

void IndexEntries::Add(IndexNodePtr child, StatsRow row) {
  children.push_back(std::move(child));
  stats.push_back(std::move(row));
}

void IndexEntries::AddAll(IndexEntries other) {
  std::ranges::copy(other.files, std::back_inserter(files));
  std::ranges::move(other.children, std::back_inserter(children));
  std::ranges::move(other.stats, std::back_inserter(stats));
}

void IndexEntries::RemoveLastChild() {
  children.pop_back();
  stats.pop_back();
}

IndexEntries IndexEntries::Seal() const {
  const size_t capacity = children.empty() ? kSegmentFiles : kSummaryFanout;
  IndexEntries nodes;
  for (size_t begin = 0; begin < stats.size(); begin += capacity) {
    const size_t end = std::min(begin + capacity, stats.size());
    auto node = std::make_shared<IndexNode>();
    if (children.empty()) {
      const auto some = std::span(files).subspan(begin, end - begin);
      node->block = FileBlock(some);
      node->SetLives(some);
    } else {
      node->children.assign(children.begin() + begin, children.begin() + end);
    }
    node->stats = StatsBlock(std::span(stats).subspan(begin, end - begin));
    node->ComputeVersions();
    nodes.Add(node, node->stats.Summarize());
  }
  return nodes;
}

}  // namespace varve::catalog
