#include "catalog/files/file_block.h"

#include <algorithm>
#include <cstring>

namespace varve::catalog {
namespace {

// Seven bits to a byte, lowest first.
void Write(std::string& out, uint64_t number) {
  for (; number >= 0x80; number >>= 7) out.push_back(static_cast<char>(number | 0x80));
  out.push_back(static_cast<char>(number));
}

uint64_t Read(const char*& in) {
  uint64_t number = 0;
  for (int shift = 0;; shift += 7) {
    const auto byte = static_cast<uint8_t>(*in++);
    number |= uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) return number;
  }
}

// A block is the total rows, the runs of IDs, the number of files, each file, and their checksums if any has one. If
// the total has this bit, the runs of the masked data files follow those of the IDs, and each file is followed by its
// mask.
constexpr uint64_t kHasMasks = uint64_t{1} << 62;

// Differences of runs may wrap.
void WriteRuns(std::string& out, IdList ids) {
  ids.Sort();
  Write(out, ids.runs().size());
  for (FileId end = 0; const IdRun run : ids.runs()) {
    Write(out, run.begin - std::exchange(end, run.end));
    Write(out, run.end - run.begin);
  }
}

template <typename Visit>
void ReadRuns(const char*& in, const Visit& visit) {
  IdRun run;
  for (uint64_t runs = Read(in); runs > 0; --runs) {
    run.begin = run.end + Read(in);
    run.end = run.begin + Read(in);
    visit(run);
  }
}

}  // namespace

IndexedFile IndexedFile::From(const pb::DataFile& file, Version added) {
  const pb::DataFile::Mask& mask = file.mask();
  return {.id = file.id(),
          .row_count = file.row_count(),
          .bytes = file.bytes(),
          .row_groups = file.row_groups(),
          .footer_bytes = file.footer_bytes(),
          .born = file.birth_version(),
          .added = added,
          .footer_checksum = file.footer_checksum(),
          .mask = {mask.data_id(), static_cast<uint32_t>(mask.dead_rows()), mask.bytes(), mask.checksum()}};
}

pb::DataFile IndexedFile::ToDataFile() const {
  pb::DataFile file;
  file.set_id(id);
  file.set_row_count(row_count);
  file.set_bytes(bytes);
  file.set_row_groups(row_groups);
  file.set_footer_bytes(footer_bytes);
  file.set_birth_version(born);
  file.set_footer_checksum(footer_checksum);
  if (mask.data_id == 0) return file;
  pb::DataFile::Mask& described = *file.mutable_mask();
  described.set_data_id(mask.data_id);
  described.set_dead_rows(mask.dead_rows);
  described.set_bytes(mask.bytes);
  described.set_checksum(mask.checksum);
  return file;
}

// IDs and versions are stored as the bits in which they differ from the file before.
FileBlock::FileBlock(std::span<const IndexedFile> files) {
  FileTally tally;
  for (const IndexedFile& file : files) tally.Add(file);
  const bool has_masks = !tally.masked_data.empty();
  std::string out;
  Write(out, tally.rows | (has_masks ? kHasMasks : 0));
  WriteRuns(out, std::move(tally.ids));
  if (has_masks) WriteRuns(out, std::move(tally.masked_data));
  Write(out, files.size());
  for (IndexedFile before; const IndexedFile& file : files) {
    for (const uint64_t number : {file.id ^ before.id, file.row_count, file.bytes, uint64_t{file.row_groups},
                                  uint64_t{file.footer_bytes}, file.born ^ before.born}) {
      Write(out, number);
    }
    before = file;
    if (has_masks) Write(out, file.mask.data_id);
    if (file.mask.data_id == 0) continue;
    for (const uint64_t number : {uint64_t{file.mask.dead_rows}, uint64_t{file.mask.bytes}, file.mask.checksum}) {
      Write(out, number);
    }
  }
  if (std::ranges::any_of(files, &IndexedFile::footer_checksum)) {
    for (const IndexedFile& file : files) {
      out.append(reinterpret_cast<const char*>(&file.footer_checksum), sizeof file.footer_checksum);
    }
  }
  blob_ = MakeBlob(out);
}

std::vector<IndexedFile> FileBlock::Unpack() const {
  const char* in = blob_->data();
  const bool has_masks = (Read(in) & kHasMasks) != 0;
  ReadRuns(in, [](IdRun) {});
  if (has_masks) ReadRuns(in, [](IdRun) {});
  std::vector<IndexedFile> files(Read(in));
  FileId id = 0;
  Version born = 0;
  for (IndexedFile& file : files) {
    file.id = id ^= Read(in);
    file.row_count = Read(in);
    file.bytes = Read(in);
    file.row_groups = Read(in);
    file.footer_bytes = Read(in);
    file.born = born ^= Read(in);
    if (has_masks) file.mask.data_id = Read(in);
    if (file.mask.data_id == 0) continue;
    file.mask.dead_rows = Read(in);
    file.mask.bytes = Read(in);
    file.mask.checksum = Read(in);
  }
  if (in == blob_->end()) return files;
  for (IndexedFile& file : files) {
    std::memcpy(&file.footer_checksum, in, sizeof file.footer_checksum);
    in += sizeof file.footer_checksum;
  }
  return files;
}

void FileBlock::AddTo(FileTally& tally) const {
  const char* in = blob_->data();
  const uint64_t total = Read(in);
  tally.rows += total & ~kHasMasks;
  ReadRuns(in, [&](IdRun run) { tally.ids.Add(run); });
  if ((total & kHasMasks) != 0) ReadRuns(in, [&](IdRun run) { tally.masked_data.Add(run); });
}

}  // namespace varve::catalog
