#include "catalog/files/index_node.h"

#include <algorithm>
#include <iterator>

namespace varve::catalog {
namespace {

std::vector<Life> LivesOf(std::span<const IndexedFile> files) {
  std::vector<Life> lives;
  for (const IndexedFile& file : files) {
    const bool same = !lives.empty() && lives.back().added == file.added && lives.back().removed == file.removed;
    if (!same) lives.push_back({file.added, file.removed});
    ++lives.back().files;
  }
  lives.shrink_to_fit();
  return lives;
}

}  // namespace

Versions Versions::Of(const Life& life) {
  return {life.added, life.added, life.removed, life.removed, life.removed == kNever ? 0 : life.removed};
}

void Versions::Include(const Versions& other) {
  first_added = std::min(first_added, other.first_added);
  last_added = std::max(last_added, other.last_added);
  first_removed = std::min(first_removed, other.first_removed);
  last_removed = std::max(last_removed, other.last_removed);
  last_removal = std::max(last_removal, other.last_removal);
}

IndexNode::IndexNode(std::span<const IndexedFile> files, StatsBlock stats, FileBlock block)
    : IndexNode(block.blob() ? std::move(block) : FileBlock(files), LivesOf(files), std::move(stats)) {}

IndexNode::IndexNode(FileBlock block, std::vector<Life> lives, StatsBlock stats)
    : stats_(std::move(stats)), block_(std::move(block)), lives_(std::move(lives)) {
  for (const Life& life : lives_) versions_.Include(Versions::Of(life));
}

IndexNode::IndexNode(std::vector<IndexNodePtr> children, StatsBlock stats)
    : height_(children.front()->height_ + 1), stats_(std::move(stats)) {
  FileTally files;
  uint64_t file_count = 0;
  uint64_t row_count = 0;
  for (const IndexNodePtr& child : children) {
    versions_.Include(child->versions_);
    if (is_tallied()) child->AddTo(files);
    file_count += is_tallied() ? child->size() : child->file_count();
    row_count = is_tallied() ? files.rows : row_count + child->row_count();
  }
  files.ids.Sort();
  below_ = std::make_shared<Below>(std::move(children), std::move(files), file_count, row_count);
}

IndexNodePtr IndexNode::Relived(Version added, Version removed) const {
  auto copy = std::make_shared<IndexNode>(*this);
  if (added != 0 || lives_.empty()) copy->lives_ = {{added, removed, size()}};
  for (Life& life : copy->lives_) life.removed = removed;
  copy->versions_ = Versions::Of({added, removed});
  if (added == 0) {
    copy->versions_.first_added = versions_.first_added;
    copy->versions_.last_added = versions_.last_added;
  }
  return copy;
}

std::vector<IndexedFile> IndexNode::Files() const {
  if (!is_segment()) return {};
  std::vector<IndexedFile> files = block_.Unpack();
  auto file = files.begin();
  for (const Life& life : lives_) {
    for (const auto end = file + life.files; file != end; ++file) {
      file->added = life.added;
      file->removed = life.removed;
    }
  }
  return files;
}

std::vector<IndexNodePtr> IndexNode::Children() const {
  std::vector<IndexNodePtr> children(is_segment() ? 0 : size());
  for (size_t i = 0; i < children.size(); ++i) children[i] = Child(i);
  return children;
}

IndexNodePtr IndexNode::Child(size_t index) const {
  const IndexNodePtr& child = below_->children[index];
  return lives_.empty() ? child : child->Relived(lives_.front().added, lives_.front().removed);
}

void IndexNode::AddTo(FileTally& tally) const {
  if (is_segment()) return block_.AddTo(tally);
  tally.ids.AddAll(below_->files.ids);
  tally.masked_data.AddAll(below_->files.masked_data);
  tally.rows += below_->files.rows;
}

Match IndexNode::AreIn(const IdSet& set) const {
  if (!is_segment()) return set.Covers(below_->files.ids);
  FileTally files;
  block_.AddTo(files);
  return set.Covers(files.ids);
}

IndexEntries IndexEntries::Of(const IndexNode& node) { return {node.Files(), node.Children(), node.stats().Unpack()}; }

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
    const auto block = StatsBlock(std::span(stats).subspan(begin, end - begin));
    nodes.Add(children.empty()
                  ? std::make_shared<IndexNode>(std::span(files).subspan(begin, end - begin), block)
                  : std::make_shared<IndexNode>(std::vector(children.begin() + begin, children.begin() + end), block),
              block.Summarize());
  }
  return nodes;
}

}  // namespace varve::catalog
