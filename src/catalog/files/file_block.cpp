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

// A block is the total rows, the number of runs, each run, the number of files, each file, and their checksums if any
// has one. Leaves `in` at the number of files, and returns the rows.
template <typename Visit>
uint64_t ReadRuns(const char*& in, const Visit& visit) {
  const uint64_t rows = Read(in);
  IdRun run;
  for (uint64_t runs = Read(in); runs > 0; --runs) {
    run.begin = run.end + Read(in);
    run.end = run.begin + Read(in);
    visit(run);
  }
  return rows;
}

}  // namespace

IndexedFile IndexedFile::From(const pb::DataFile& file, Version added) {
  return {
      file.id(), file.row_count(), file.bytes(),          file.row_groups(), file.footer_bytes(), file.birth_version(),
      added,     kNever,           file.footer_checksum()};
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
  return file;
}

// IDs and versions are stored as the bits in which they differ from the file before. Differences of runs may wrap.
FileBlock::FileBlock(std::span<const IndexedFile> files) {
  FileTally tally;
  for (const IndexedFile& file : files) tally.Add(file);
  tally.ids.Sort();
  std::string out;
  Write(out, tally.rows);
  Write(out, tally.ids.runs().size());
  for (FileId end = 0; const IdRun run : tally.ids.runs()) {
    Write(out, run.begin - std::exchange(end, run.end));
    Write(out, run.end - run.begin);
  }
  Write(out, files.size());
  for (IndexedFile before; const IndexedFile& file : files) {
    for (const uint64_t number : {file.id ^ before.id, file.row_count, file.bytes, uint64_t{file.row_groups},
                                  uint64_t{file.footer_bytes}, file.born ^ before.born}) {
      Write(out, number);
    }
    before = file;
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
  ReadRuns(in, [](IdRun) {});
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
  tally.rows += ReadRuns(in, [&](IdRun run) { tally.ids.Add(run); });
}

}  // namespace varve::catalog
