#include "pgwire/conversation.h"

#include <gtest/gtest.h>

#include "base/hash.h"
#include "support/fake_backend.h"
#include "unit/pgwire/transcript.h"

namespace varve::pgwire {
namespace {

constexpr int16_t kNone = 0;
constexpr int16_t kOne = 1;

std::string Query(std::string_view text) { return Frame('Q', text); }
std::string Parse(std::string_view text, std::string_view name = "") { return Frame('P', name, text, kNone); }
std::string Bind(std::string_view portal = "", std::string_view statement = "") {
  return Frame('B', portal, statement, kNone, kNone, kNone);
}
std::string BindOne(char value, int16_t format) { return Frame('B', "", "", kOne, format, kOne, 1, value, kNone); }
std::string Describe(char kind, std::string_view name = "") { return Frame('D', kind, name); }
std::string Execute(std::string_view portal = "", int32_t limit = 0) { return Frame('E', portal, limit); }
std::string Extended(std::string_view text) { return Parse(text) + Bind() + Execute(); }
const std::string kSync = Frame('S');

class ConversationTest : public testing::Test {
 protected:
  ConversationTest() { EXPECT_EQ(Transcribe(out_), "K S(client_encoding) S(standard_conforming_strings) ZI"); }

  std::string Say(std::string_view bytes) {
    in_.Receive(bytes);
    std::string heard;
    for (auto next = Conversation::Next::kAdvance; next == Conversation::Next::kAdvance;) {
      next = conversation_.Advance();
      if (out_.unsent().empty()) continue;
      heard += (heard.empty() ? "" : " ") + Transcribe(out_);
      ++writes_;
    }
    return heard;
  }

  // The reason comes while the bytes wait for a thread.
  std::string SayInterrupted(std::string_view bytes, std::string_view code = sqlstate::kCanceled) {
    in_.Receive(bytes);
    conversation_.interrupt().NoteInput();
    conversation_.interrupt().Request(Error(code, "interrupted"));
    return Say("");
  }

  test::FakeBackend backend_;
  Inbox in_;
  Outbox out_;
  int writes_ = 0;
  std::counting_semaphore<> copy_slots_{1};
  Conversation conversation_{backend_.OpenSession({}),
                             {in_, out_, [] { throw Error(sqlstate::kConnectionFailure, "silent"); }, copy_slots_},
                             {}};
};

TEST_F(ConversationTest, AnswersAQueryInOneWriteWithoutDescribingIt) {
  EXPECT_EQ(Say(Query("SELECT count(2)")), "T D(1) D(2) C(SELECT 2) ZI");
  EXPECT_EQ(Say(Parse("SELECT count(1)") + Bind() + Describe('P') + Execute() + kSync), "1 2 T D(1) C(SELECT 1) ZI");
  EXPECT_EQ(writes_, 2);
  EXPECT_EQ(backend_.describes, 0);
  EXPECT_EQ(backend_.TakeLog(), "[SELECT count(2)!][SELECT count(1)!]");
}

TEST_F(ConversationTest, RefusesALoneQueryUnparsedInEitherProtocol) {
  EXPECT_EQ(Say(Parse("SELECT count(3)", "kept") + kSync), "1 ZI");
  const std::string text = "SELECT count(1)";
  for (const std::string& request :
       {Query(text), Extended(text) + kSync, Bind("p", "kept") + Describe('P', "p") + Execute("p") + kSync,
        Parse(text) + Describe('S') + Bind() + Execute() + kSync}) {
    in_.Receive(request);
    ASSERT_EQ(conversation_.ClaimForNext().kind, Claim::Kind::kQuery);
    ASSERT_TRUE(conversation_.TryRefuseNext(Error(sqlstate::kOverloaded, "full")));
    EXPECT_EQ(Transcribe(out_), "E(53000) ZI");
    EXPECT_EQ(backend_.TakeLog(), "");
    EXPECT_TRUE(Say(request).contains("D(1)"));
    backend_.TakeLog();
  }
}

TEST_F(ConversationTest, ClaimsNothingElseAsALoneQuery) {
  const std::string text = "SELECT count(1)";
  Say(Parse("TRUNCATE t", "write") + kSync);
  for (const std::string& request :
       {Query(text) + Query(text), Extended(text) + Extended("TRUNCATE t") + kSync, Parse(text) + kSync,
        Parse(text) + Bind("", "write") + Execute() + kSync, Bind("", "missing") + Execute() + kSync,
        Frame('Q', std::string_view("count(\xff")), Query("BEGIN"), Query(text), Query("COMMIT"), Extended(text)}) {
    in_.Receive(request);
    EXPECT_EQ(conversation_.ClaimForNext().kind, Claim::Kind::kOther) << request;
    Say("");
  }
}

TEST_F(ConversationTest, OnlyALoneQueryOfTablesMayJoinALineOnceItIsParsed) {
  for (const std::string text :
       {"FROM t", "FROM sys.queries", "SELECT 1", "FROM t; TRUNCATE t", "TRUNCATE t", "FROM"}) {
    in_.Receive(Query(text));
    EXPECT_EQ(conversation_.NextIsLoneScan(), text == "FROM t") << text;
    Say("");
  }
}

TEST_F(ConversationTest, AnswersTheSameWhenBytesArriveOneByOne) {
  std::string heard;
  for (const char byte : Parse("SELECT count(1)") + Bind() + Describe('P') + Execute() + kSync)
    heard += Say({&byte, 1});
  EXPECT_EQ(heard, "1 2 TD(1) C(SELECT 1)ZI");
}

TEST_F(ConversationTest, RunsAScriptAsOneTransactionUpToItsFirstError) {
  EXPECT_EQ(Say(Query("TRUNCATE a;TRUNCATE b")), "C(DONE) C(DONE) S(varve.version) ZI");
  EXPECT_EQ(Say(Query("TRUNCATE c;TRUNCATE missing;TRUNCATE d")), "C(DONE) E(42P01) ZI");
  EXPECT_EQ(Say(Query("TRUNCATE e;SELEC")), "E(42601) ZI");
  EXPECT_EQ(backend_.TakeLog(), "[TRUNCATE a][TRUNCATE b!][TRUNCATE c][TRUNCATE missing]");
  EXPECT_EQ(backend_.commits, 1);
}

TEST_F(ConversationTest, AnswersEmptyQueries) {
  EXPECT_EQ(Say(Query("; -- ping")), "I ZI");
  EXPECT_EQ(Say(Parse("") + Describe('S') + Bind() + Describe('P') + Execute() + kSync), "1 t n 2 n I ZI");
}

TEST_F(ConversationTest, SkipsToSyncAfterAnError) {
  EXPECT_EQ(Say(Extended("TRUNCATE a") + Extended("TRUNCATE missing") + Extended("TRUNCATE b")),
            "1 2 C(DONE) 1 2 E(42P01)");
  EXPECT_EQ(Say(Query("TRUNCATE c") + kSync + Query("SELECT count(0)")), "ZI T C(SELECT 0) ZI");
  EXPECT_EQ(backend_.commits, 0);
}

TEST_F(ConversationTest, ReportsAFailedImplicitCommit) {
  EXPECT_EQ(Say(Extended("TRUNCATE conflict") + kSync), "1 2 E(40001) ZI");
  EXPECT_EQ(Say(Extended("TRUNCATE conflict") + Frame('H') + kSync), "1 2 C(DONE) E(40001) ZI");
  EXPECT_EQ(Say(Query("TRUNCATE conflict; CLOSE ALL")), "C(DONE) C(CLOSE CURSOR ALL) E(40001) ZI");
}

TEST_F(ConversationTest, EndsACutResultWithAnError) {
  EXPECT_EQ(Say(Query("SELECT count(1) AS broken")), "T D(1) E(57P03) ZI");
}

TEST_F(ConversationTest, SuspendsPortalsUntilTheirTransactionEnds) {
  Say(Query("BEGIN") + Parse("SELECT count(3)", "s") + Bind("a", "s") + Bind("b", "s") + kSync);
  EXPECT_EQ(Say(Execute("a", 2) + Execute("b", 1) + kSync), "D(1) D(2) s D(1) s ZT");
  EXPECT_EQ(Say(Query("SELECT count(0)") + Execute("a", 2) + Execute("a") + kSync),
            "T C(SELECT 0) ZT D(3) C(SELECT 1) C(SELECT 0) ZT");
  EXPECT_EQ(Say(Query("COMMIT") + Execute("b") + kSync), "C(END) ZI E(34000) ZI");

  EXPECT_EQ(Say(Bind("a", "s") + Execute("a", 1)), "2 D(1) s");
  EXPECT_TRUE(conversation_.holds_pin());
  EXPECT_EQ(Say(Extended("TRUNCATE t") + kSync), "1 2 C(DONE) S(varve.version) ZI");
  EXPECT_FALSE(conversation_.holds_pin());
  EXPECT_EQ(backend_.open_results, 0);
}

TEST_F(ConversationTest, NeverRunsAPortalTwice) {
  EXPECT_EQ(Say(Extended("TRUNCATE t") + Execute() + kSync), "1 2 C(DONE) E(34000) ZI");
  EXPECT_EQ(backend_.TakeLog(), "[TRUNCATE t]");
}

TEST_F(ConversationTest, FetchesFromCursors) {
  EXPECT_EQ(Say(Query("DECLARE c CURSOR FOR SELECT count(6)")), "E(25P01) ZI");
  EXPECT_EQ(Say(Query("BEGIN; DECLARE c BINARY CURSOR FOR SELECT count(6)")), "C(DONE) C(DECLARE CURSOR) ZT");
  EXPECT_EQ(Say(Query("FETCH 1 FROM c; MOVE 2 IN c")), "T D(b1) C(FETCH 1) C(MOVE 2) ZT");
  EXPECT_EQ(Say(Describe('P', "c") + Parse("FETCH 2 FROM c") + Describe('S') + Bind() + Execute("", 1) + Execute()),
            "T 1 t T 2 D(4) s D(5) C(FETCH 1)");
  EXPECT_EQ(Say(Query("FETCH ALL FROM c; FETCH c; CLOSE c")), "T D(b6) C(FETCH 1) T C(FETCH 0) C(CLOSE CURSOR) ZT");
  EXPECT_EQ(backend_.open_results, 0);
  EXPECT_EQ(Say(Query("FETCH c") + Query("FETCH c") + Query("ROLLBACK")), "E(34000) ZE E(25P02) ZE C(END) ZI");
}

TEST_F(ConversationTest, KeepsPreparedStatementsUntilTheyAreDropped) {
  EXPECT_EQ(Say(Parse("TRUNCATE t", "s") + Parse("TRUNCATE t", "s") + kSync), "1 E(42P05) ZI");
  for (const std::string& drop :
       {Query("DEALLOCATE s"), Query("DEALLOCATE ALL"), Query("DISCARD ALL"), Frame('C', 'S', "s")}) {
    EXPECT_EQ(Say(Bind("", "s") + kSync), "2 ZI");
    Say(drop);
    EXPECT_EQ(Say(Bind("", "s") + kSync + Parse("TRUNCATE t", "s") + kSync), "E(26000) ZI 1 ZI");
  }
  EXPECT_EQ(Say(Parse("TRUNCATE a; TRUNCATE b") + kSync), "E(42601) ZI");
}

TEST_F(ConversationTest, TypesOnlyOpenParametersThatAreBinary) {
  EXPECT_EQ(Say(Parse("SELECT $1") + BindOne('x', 0) + Execute() + BindOne('y', 1) + Execute() + kSync),
            "1 2 D(0:x) C(SELECT 1) 2 D(20:y) C(SELECT 1) ZI");
  EXPECT_EQ(Say(Describe('S') + Bind() + kSync), "t T E(08P01) ZI");
}

TEST_F(ConversationTest, RefusesValuesThatNoParameterTakes) {
  EXPECT_EQ(Say(Parse("DELETE FROM t WHERE s <> '$1'") + BindOne('x', 0) + Execute() + kSync), "1 E(08P01) ZI");
  EXPECT_EQ(Say(Parse("SELECT $2") + kSync), "E(42P18) ZI");
  EXPECT_EQ(backend_.TakeLog(), "");
}

TEST_F(ConversationTest, RefusesAResultOfOtherTypesThanDescribed) {
  EXPECT_EQ(Say(Parse("SELECT count(1)", "s") + Describe('S', "s") + kSync), "1 t T ZI");
  backend_.result_type = 20;
  EXPECT_EQ(Say(Bind("", "s") + Execute() + kSync), "E(0A000) ZI");
}

TEST_F(ConversationTest, CopiesInBothProtocols) {
  const std::string data = Frame('d', 'a') + Frame('d', 'b');
  EXPECT_EQ(Say(Query("COPY t FROM STDIN") + data + Frame('c')), "G C(DONE) S(varve.version) ZI");
  EXPECT_EQ(backend_.TakeLog(), "[COPY t FROM STDIN!]ab");
  EXPECT_EQ(Say(Parse("COPY t FROM STDIN") + Bind() + Describe('P') + Execute() + kSync + data + Frame('c') + kSync),
            "1 2 n G C(DONE) S(varve.version) ZI");
  EXPECT_EQ(Say(Query("COPY t FROM STDIN") + data + Frame('f', "no") + data + Frame('c')), "G E(57014) ZI");
  EXPECT_EQ(Say(Query("COPY t FROM STDIN") + Query("COMMIT")), "G E(08P01) ZI");
  copy_slots_.acquire();
  EXPECT_EQ(Say(Query("COPY t FROM STDIN")), "E(53000) ZI");
  EXPECT_EQ(backend_.commits, 2);
}

TEST_F(ConversationTest, CancelsOnlyWorkThatHasArrived) {
  conversation_.interrupt().Request(Error(sqlstate::kCanceled, "canceled"));
  EXPECT_EQ(Say(Query("SELECT count(0)")), "T C(SELECT 0) ZI");
  EXPECT_EQ(SayInterrupted(Query("TRUNCATE t") + Query("SELECT count(0)")), "E(57014) ZI T C(SELECT 0) ZI");
}

TEST_F(ConversationTest, ACancelPassesOverControlStatements) {
  EXPECT_EQ(SayInterrupted(Query("BEGIN") + Query("SAVEPOINT a") + Query("TRUNCATE t")),
            "C(DONE) ZT C(DONE) ZT E(57014) ZE");
  EXPECT_EQ(SayInterrupted(Query("COMMIT") + Query("DISCARD ALL")), "C(END) ZI C(DONE) ZI");
  EXPECT_EQ(Say(Query("SELECT count(0)")), "T C(SELECT 0) ZI");
  EXPECT_EQ(backend_.commits, 0);
}

TEST_F(ConversationTest, ACancelWaitsForTheRestOfItsRequest) {
  const std::string request = Extended("SELECT count(1)") + kSync;
  for (size_t cut = 1; cut <= Extended("SELECT count(1)").size(); ++cut) {
    std::string heard = SayInterrupted(request.substr(0, cut));
    heard += Say(request.substr(cut));
    EXPECT_TRUE(heard.contains("E(57014)")) << cut;
  }
}

TEST_F(ConversationTest, AControlThreadStopsBeforeWork) {
  in_.Receive(Query("BEGIN; SAVEPOINT a; TRUNCATE t"));
  EXPECT_EQ(conversation_.Advance(Conversation::Thread::kControl), Conversation::Next::kAwaitThread);
  EXPECT_EQ(backend_.TakeLog(), "[BEGIN][SAVEPOINT a]");
  EXPECT_EQ(Say(""), "C(DONE) C(DONE) C(DONE) ZT");
  EXPECT_EQ(SayInterrupted(Query("COMMIT")), "E(57014) ZI");
}

TEST_F(ConversationTest, ARefusalKeepsTheNameOfAStatementThatIsBoundAtOnce) {
  for (const std::string name : {"plain", "described"}) {
    const std::string run = Bind("", name) + Execute() + kSync;
    in_.Receive(Parse("SELECT count(1)", name) + (name == "plain" ? "" : Describe('S', name)) + run);
    ASSERT_EQ(conversation_.ClaimForNext().kind, Claim::Kind::kQuery);
    ASSERT_FALSE(conversation_.TryRefuseNext(Error(sqlstate::kOverloaded, "full")));
    EXPECT_EQ(SayInterrupted("", sqlstate::kOverloaded), name == "plain" ? "1 2 E(53000) ZI" : "1 E(53000) ZI");
    EXPECT_EQ(Say(run), "2 D(1) C(SELECT 1) ZI");
  }
}

TEST_F(ConversationTest, BoundsStatementsAndPortals) {
  for (size_t i = 0; i < kMaxPreparedStatements; ++i) ASSERT_EQ(Say(Parse("", std::to_string(i))), "1");
  EXPECT_EQ(Say(Parse("", "more") + kSync), "E(54000) ZI");
  EXPECT_EQ(Say(Extended("DEALLOCATE ALL") + Parse("", "more")), "1 2 C(DEALLOCATE ALL) 1");
  for (size_t i = 0; i < kMaxPortals; ++i) ASSERT_EQ(Say(Bind(std::to_string(i), "more")), "2");
  EXPECT_EQ(Say(Bind("more", "more") + kSync), "E(54000) ZI");
}

TEST_F(ConversationTest, RefusesBadText) {
  EXPECT_EQ(Say(Query("SELECT '\xc3'")), "E(22021) ZI");
  EXPECT_EQ(Say(Parse("SELECT $1") + BindOne('\xff', 0) + kSync), "1 E(22021) ZI");
  EXPECT_EQ(Say(Frame('B', "") + kSync), "E(08P01) ZI");
}

TEST_F(ConversationTest, EndsAtAMessageThatIsTooLarge) {
  std::string header = "Q";
  pgtypes::AppendInt<uint32_t>(header, kMaxMessageBytes + 1);
  EXPECT_THROW(Say(header), Error);
}

TEST_F(ConversationTest, RecoversFromAnyOrderOfDamagedMessages) {
  const std::vector<std::string> messages = {Query("BEGIN"),
                                             Query("COMMIT"),
                                             Query("DECLARE a CURSOR FOR SELECT count(9)"),
                                             Query("FETCH 2 FROM a"),
                                             Parse("FETCH a"),
                                             Parse("CLOSE ALL"),
                                             Parse("ROLLBACK"),
                                             Parse("SELECT count(4)"),
                                             Parse("TRUNCATE t", "s"),
                                             Parse("DISCARD ALL"),
                                             Bind(),
                                             Bind("a"),
                                             Bind("", "s"),
                                             Describe('P'),
                                             Describe('S'),
                                             Describe('P', "a"),
                                             Execute(),
                                             Execute("a", 1),
                                             Frame('C', 'P', "a"),
                                             kSync,
                                             kSync,
                                             kSync};
  auto random = [drawn = uint64_t{0}]() mutable { return MixBits(++drawn); };
  for (int round = 0; round < 3000; ++round) {
    std::string batch;
    for (int i = 0; i < 8; ++i) {
      std::string message = messages[random() % messages.size()];
      if (message.size() > 5 && !message.contains('(') && random() % 20 == 0) {
        message[5 + random() % (message.size() - 5)] = static_cast<char>(random());
      }
      batch += message;
    }
    const std::string heard = Say(batch);
    ASSERT_FALSE(heard.contains("garbage") || heard.contains("XX000")) << heard;
  }
  Say(kSync + Query("ROLLBACK"));
  EXPECT_EQ(Say(Query("SELECT count(1)")), "T D(1) C(SELECT 1) ZI");
  EXPECT_EQ(backend_.open_results, 0);
}

}  // namespace
}  // namespace varve::pgwire
