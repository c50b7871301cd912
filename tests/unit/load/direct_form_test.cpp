#include "scan/direct_form.h"

#include <random>

#include "columns/encoder.h"
#include "scan/file_bytes.h"
#include "scan/page_values.h"
#include "unit/load/load_fixture.h"

namespace varve::load {
namespace {

class DirectFormTest : public LoadFixture {
 protected:
  // Makes a table of one row group, with a column for each expression.
  void Write(const std::vector<std::string>& expressions, uint32_t rows) {
    std::string select;
    for (size_t i = 0; i < expressions.size(); ++i) select += fmt::format("{} c{}, ", expressions[i], i);
    CreateAs(fmt::format("SELECT {} FROM range({}) r(i)", select, rows));
    ASSERT_EQ(Units().size(), 1);
    const catalog::pb::DataFile& file = files_[0].file();
    stored_ = store_->Get(catalog::DataKey(file.id())).value_or("");
    footer_ = scan::ParseFooter(file, std::string_view(stored_).substr(scan::FooterRange(file).offset), schemas_);
  }

  std::string PagesOf(size_t position) const {
    const store::ByteRange range = footer_.row_groups[0].chunks[position].range;
    return stored_.substr(range.offset, range.length);
  }

  std::optional<cache::Chunk> Direct(size_t position, std::string_view pages, const std::string& type) const {
    const scan::RowGroupInfo& group = footer_.row_groups[0];
    const scan::FileColumn& column = *footer_.schema->Find(target_.table.columns[position].id());
    return scan::MakeFormDirectly(pages, group.chunks[position], *column.schema, embedded::ParseType(type), group.rows);
  }

  std::string ByVectors(size_t position, const std::string& type) {
    const auto result = Query(fmt::format("SELECT c{}::{} FROM t ORDER BY rowid", position, type));
    columns::Encoder encoder(result->types[0], footer_.row_groups[0].rows);
    while (const auto chunk = result->Fetch()) encoder.Append(chunk->data[0], chunk->size());
    return std::string(encoder.Finish().bytes);
  }

  scan::FileSchemas schemas_{*database_.instance};
  std::string stored_;
  scan::Footer footer_;
};

std::vector<std::string> WithEveryPatternOfNulls(const std::vector<std::string>& expressions) {
  std::vector<std::string> all;
  for (const std::string& expression : expressions) {
    for (const char* is_null : {"false", "hash(i, 1) % 3 = 0", "i < 70 OR i % 1000 > 400", "i <> 64"})
      all.push_back(fmt::format("if({}, NULL, {})", is_null, expression));
  }
  return all;
}

TEST_F(DirectFormTest, GivesTheBytesThatVectorsGive) {
  const std::vector<std::string> expressions = WithEveryPatternOfNulls(
      {"i // 40 * 5", "hash(i) % 3 = 0", "(hash(i) % 7)::TINYINT - 3", "(hash(i) % 900)::INT * -1001",
       "(hash(i) % 1000000)::INT", "(hash(i) % 90000 / 100)::DECIMAL(9, 2)", "DATE '1969-12-01' + (i // 9)::INT",
       "make_timestamp(i * i * 1000)", "make_timestamp(i % 11)::TIMESTAMPTZ",
       "repeat('é', i % 3 * 7) || i // 50 % 13"});
  for (const uint32_t rows : {129U, 2049U, 40'000U}) {
    Write(expressions, rows);
    for (size_t position = 0; position < expressions.size(); ++position) {
      const std::string& type = target_.table.columns[position].type();
      const std::optional<cache::Chunk> form = Direct(position, PagesOf(position), type);
      ASSERT_TRUE(form) << expressions[position] << " of " << rows;
      EXPECT_TRUE(form.value_or(cache::Chunk()).bytes == ByVectors(position, type)) << expressions[position];
    }
  }
}

TEST_F(DirectFormTest, ReadsDeltasOfEveryWidth) {
  std::vector<std::string> expressions;
  for (int bits = 1; bits < 64; ++bits) expressions.push_back(fmt::format("(hash(i) >> {})::BIGINT + i", bits));
  expressions.emplace_back("(hash(i)::HUGEINT - 9223372036854775808)::BIGINT");
  Write(expressions, 3000);
  for (size_t position = 0; position < expressions.size(); ++position) {
    EXPECT_TRUE(Direct(position, PagesOf(position), "BIGINT").value_or(cache::Chunk()).bytes ==
                ByVectors(position, "BIGINT"))
        << expressions[position];
  }
}

TEST_F(DirectFormTest, TakesOnlyCastsThatKeepTheNumbers) {
  Write({"(i - 300)::INT", "(i / 4)::DECIMAL(12, 2)", "DATE '2020-01-01' + i::INT", "(i % 2)::UINTEGER"}, 1000);
  for (const auto& [position, type] : {std::pair(0, "BIGINT"), {0, "HUGEINT"}, {1, "DECIMAL(38,2)"}})
    EXPECT_TRUE(Direct(position, PagesOf(position), type).value_or(cache::Chunk()).bytes == ByVectors(position, type));
  for (const auto& [position, type] : {std::pair(0, "TINYINT"),
                                       {0, "DOUBLE"},
                                       {0, "DECIMAL(18,2)"},
                                       {1, "DECIMAL(18,3)"},
                                       {1, "DECIMAL(4,2)"},
                                       {2, "TIMESTAMP"},
                                       {3, "BIGINT"}}) {
    EXPECT_FALSE(Direct(position, PagesOf(position), type)) << type;
  }
}

TEST_F(DirectFormTest, MalformedPagesGiveNothingOrAWholeForm) {
  const std::vector<std::string> expressions = WithEveryPatternOfNulls({"i * i", "i % 5", "'v' || i % 5"});
  Write(expressions, 500);
  std::mt19937 random(1);
  for (size_t position = 0; position < expressions.size(); ++position) {
    const std::string& type = target_.table.columns[position].type();
    const std::string sound = PagesOf(position);
    for (size_t size = 0; size < sound.size(); ++size) EXPECT_FALSE(Direct(position, sound.substr(0, size), type));
    for (int round = 0; round < 1000; ++round) {
      std::string pages = sound;
      pages[random() % pages.size()] = static_cast<char>(random());
      if (const auto form = Direct(position, pages, type)) {
        EXPECT_EQ(columns::HeaderOf(form->bytes).value_or(columns::Header()).rows, 500);
      }
    }
  }
}

TEST(PageValues, FlagsOfSeveralPagesFollowEachOther) {
  const std::string page = std::string("\x8c\x01\x01\x03\x05", 5) + std::string(scan::kPageSlackBytes, '\xff');
  std::array<uint64_t, 4> bitmap{};
  ASSERT_TRUE(scan::DecodeFlags(std::string_view(page).substr(0, 5), 60, 73, bitmap));  // 70 ones, and then 1, 0, 1.
  EXPECT_EQ(bitmap, (std::array<uint64_t, 4>{uint64_t{0xf} << 60, UINT64_MAX, 0b10111, 0}));
}

}  // namespace
}  // namespace varve::load
