#include "catalog/index_node.h"

#include <algorithm>
#include <iterator>

namespace varve::catalog {

IndexedFile IndexedFile::From(const pb::DataFile& file, Version added) {
  return {file.id(),           file.row_count(),     file.bytes(), file.row_groups(),
          file.footer_bytes(), file.birth_version(), added};
}

pb::DataFile IndexedFile::ToDataFile() const {
  pb::DataFile file;
  file.set_id(id);
  file.set_row_count(row_count);
  file.set_bytes(bytes);
  file.set_row_groups(row_groups);
  file.set_footer_bytes(footer_bytes);
  file.set_birth_version(born);
  return file;
}

void IndexNode::ComputeVersions() {
  first_added = is_segment() ? files.front().added : children.front()->first_added;
  last_added = is_segment() ? files.back().added : children.back()->last_added;
  first_removed = kNever;
  last_removed = 0;
  last_removal = 0;
  const auto include = [&](Version first, Version last, Version removal) {
    first_removed = std::min(first_removed, first);
    last_removed = std::max(last_removed, last);
    last_removal = std::max(last_removal, removal);
  };
  for (const IndexedFile& file : files) include(file.removed, file.removed, file.removed == kNever ? 0 : file.removed);
  for (const IndexNodePtr& child : children) include(child->first_removed, child->last_removed, child->last_removal);
}

IndexEntries IndexEntries::Of(const IndexNode& node) { return {node.files, node.children, node.stats->Unpack()}; }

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
      node->files.assign(files.begin() + begin, files.begin() + end);
    } else {
      node->children.assign(children.begin() + begin, children.begin() + end);
    }
    node->stats = std::make_shared<StatsBlock>(std::span(stats).subspan(begin, end - begin));
    node->ComputeVersions();
    nodes.Add(node, node->stats->Summarize());
  }
  return nodes;
}

}  // namespace varve::catalog
