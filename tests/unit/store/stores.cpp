#include "stores.h"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <list>
#include <thread>

#include "cluster/ports.h"

namespace varve::store {

S3Options OptionsFor(const net::Address& address) {
  return {.endpoint = "http://" + address.ToString(), .location = "s3://varve/test", .credentials = kTestCredentials};
}

HttpResponse SendRaw(const net::Address& address, const HttpRequest& request) {
  const S3Options options = OptionsFor(address);
  return HttpClient(options).Send(request, {.abandon_after = 60s});
}

net::Address FreeAddress() {
  // A port that the kernel picks could go to another test's connection before our server binds it.
  static std::list<cluster::PortReservation> reserved;
  return {.port = reserved.emplace_back(1).first()};
}

bool Eventually(const std::function<bool()>& condition) {
  for (const Instant end = Now() + 60s; Now() < end; std::this_thread::sleep_for(20ms)) {
    if (condition()) return true;
  }
  return false;
}

Child::Child(const std::function<void()>& body) : pid_(fork()) {
  VARVE_CHECK(pid_ >= 0);
  if (pid_ > 0) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  try {
    body();
  } catch (const std::exception& error) {
    fmt::print(stderr, "the child process failed: {}\n", error.what());
  }
  _exit(1);
}

Child::~Child() {
  if (int status = 0; waitpid(pid_, &status, WNOHANG) == pid_) {
    ADD_FAILURE() << "the child ended by itself, by signal " << (WIFSIGNALED(status) ? WTERMSIG(status) : 0);
    return;
  }
  kill(pid_, SIGKILL);
  waitpid(pid_, nullptr, 0);
}

void Child::Pause() const {
  kill(pid_, SIGSTOP);
  siginfo_t change;
  waitid(P_PID, pid_, &change, WSTOPPED | WEXITED | WNOWAIT);
}

void Child::Resume() const { kill(pid_, SIGCONT); }

Minio::Minio()
    : process_([this] {
        setenv("MINIO_ROOT_USER", kTestCredentials.access_key.c_str(), 1);
        setenv("MINIO_ROOT_PASSWORD", kTestCredentials.secret_key.c_str(), 1);
        setenv("MINIO_UPDATE", "off", 1);
        setenv("MINIO_BROWSER", "off", 1);
        setenv("HOME", dir_.path().c_str(), 1);
        execlp("minio", "minio", "server", "--quiet", "--address", address_.ToString().c_str(),
               (dir_.path() / "data").c_str(), nullptr);
        throw Error(sqlstate::kIoError, "minio is not on PATH; run the tests through make");
      }) {
  if (!Eventually([this] { return SendRaw(address_, {.method = "PUT", .target = "/varve"}).status == 200; })) {
    throw Error(sqlstate::kUnavailable, "MinIO did not start");
  }
}

StandinFixture::StandinFixture() {
  Restart();
  store_ = OpenS3(OptionsFor(address_));
}

void StandinFixture::Restart() {
  server_.emplace(standin::Options{.dir = dir_.path() / "store", .listen = address_, .credentials = kTestCredentials});
  address_ = server_->address();
}

standin::Counters StandinFixture::counters() const { return standin::FetchCounters(address_, kTestCredentials, 60s); }

}  // namespace varve::store
