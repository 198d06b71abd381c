#include "http/http_server.h"

#include <arpa/inet.h>
#include <gmock/gmock.h>
#include <openssl/pem.h>

#include <future>
#include <thread>

#include "common/files.h"
#include "http/http_client.h"
#include "roster/certificates.h"
#include "roster/openssl.h"
#include "rpc/asio_loop.h"
#include "tests/support/counter_watcher.h"
#include "tests/support/temporary_directory.h"

namespace bifrost {
namespace {

using testing::AllOf;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

class RawConnection {
 public:
  explicit RawConnection(uint16_t port) : socket_(socket(AF_INET, SOCK_STREAM, 0)) {
    const timeval timeout{.tv_sec = 30};
    setsockopt(socket_.get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof(timeout));
    const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
    EXPECT_EQ(connect(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
              0);
  }

  RawConnection& send_text(std::string_view text) {
    EXPECT_EQ(send(socket_.get(), text.data(), text.size(), MSG_NOSIGNAL), std::ssize(text));
    return *this;
  }

  void close_output() { EXPECT_EQ(shutdown(socket_.get(), SHUT_WR), 0); }

  // Reads until the input ends with `suffix` or, by default, until the server closes.
  std::string read_text(std::string_view suffix = "") {
    std::string text;
    for (char byte = 0; suffix.empty() || !text.ends_with(suffix); text += byte) {
      if (recv(socket_.get(), &byte, 1, 0) != 1) break;
    }
    return text;
  }

 private:
  FileDescriptor socket_;
};

// Echoes the body. /denied is refused on its headers, and /deferred is answered by the test.
class HttpServerTest : public testing::Test {
 protected:
  static constexpr size_t kMaxBodyBytes = 4 << 20;

  ~HttpServerTest() override {
    loop_.post([this] { loop_.stop(); });
    thread_.join();
  }

  void start_server() {
    auto handle_request = [this](HttpRequest request, const HttpResponder& respond) {
      if (request.target == "/deferred") {
        deferred_disconnection_ = request.disconnection;
        return deferred_responder_.set_value(respond);
      }
      if (request.target == "/age") {
        request.body = std::to_string(to_milliseconds(loop_.now() - request.arrival_time.value()));
      }
      if (request.target == "/throw") throw std::length_error("test");
      respond({200, std::move(request.body)});
    };
    auto check_headers =
        [](const HttpRequest& request) -> tl::expected<HttpBodyLimit, HttpResponse> {
      if (request.target == "/denied") return tl::unexpected(HttpResponse{401, "denied"});
      return HttpBodyLimit{kMaxBodyBytes, request.target != "/alert"};
    };
    server_ =
        HttpServer::listen(loop_.get_io_context(), options_, handle_request, check_headers).value();
    thread_ = std::thread([this] { loop_.run(); });
  }

  RawConnection open_connection() { return RawConnection(server_->get_endpoint().port); }

  // Returns once the server waits for the body.
  RawConnection open_stalled_request(std::string_view path, size_t body_bytes) {
    RawConnection connection = open_connection();
    connection.send_text(
        fmt::format("POST {} HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: {}\r\n\r\n", path,
                    body_bytes));
    EXPECT_EQ(connection.read_text("\r\n\r\n"), "HTTP/1.1 100 Continue\r\n\r\n");
    return connection;
  }

  std::unique_ptr<HttpClient> create_client(Duration timeout = 30s) {
    return HttpClient::create({.url = to_string(server_->get_endpoint()), .timeout = timeout})
        .value();
  }

  HttpServerOptions options_{.listen = {"127.0.0.1", 0}};
  AsioLoop loop_;
  std::promise<HttpResponder> deferred_responder_;
  std::stop_token deferred_disconnection_;
  std::unique_ptr<HttpServer> server_;
  std::thread thread_;
};

TEST_F(HttpServerTest, RequestThatWaitedHasTheTimeOfItsArrival) {
  start_server();
  RawConnection connection = open_connection();
  connection.send_text(
      "GET /deferred HTTP/1.1\r\n\r\nGET /age HTTP/1.1\r\nConnection: close\r\n\r\n");
  const HttpResponder respond = deferred_responder_.get_future().get();
  std::this_thread::sleep_for(300ms);
  respond({200, ""});
  const std::string text = connection.read_text();
  EXPECT_GE(std::stoi(text.substr(text.rfind('\n') + 1)), 200);
}

TEST_F(HttpServerTest, AcceptsBodyUpToLimitAndRefusesLargerOne) {
  start_server();
  const auto client = create_client();
  const std::string body(kMaxBodyBytes, 'x');
  EXPECT_EQ(client->send({"POST", "/", body + "x"}).value().status, 413);
  EXPECT_TRUE(client->send({"POST", "/", body}).value().body == body);
}

TEST_F(HttpServerTest, ServesPipelinedRequestsAfterRefusal) {
  start_server();
  EXPECT_THAT(open_connection()
                  .send_text("POST /denied HTTP/1.1\r\nContent-Length: 3\r\n\r\nabc"
                             "POST / HTTP/1.1\r\nContent-Length: 4\r\n\r\nlast")
                  .read_text("last"),
              AllOf(StartsWith("HTTP/1.1 401"), HasSubstr("deniedHTTP/1.1 200"), EndsWith("last")));
}

TEST_F(HttpServerTest, SendsContinueOnlyForAcceptedRequest) {
  start_server();
  const std::string headers = " HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 4\r\n\r\n";
  RawConnection connection = open_connection();
  EXPECT_EQ(connection.send_text("POST /" + headers).read_text("\r\n\r\n"),
            "HTTP/1.1 100 Continue\r\n\r\n");
  EXPECT_THAT(connection.send_text("body").read_text("body"), StartsWith("HTTP/1.1 200"));
  EXPECT_THAT(connection.send_text("POST /denied" + headers).read_text(),
              StartsWith("HTTP/1.1 401"));
}

TEST_F(HttpServerTest, ReadsAndLimitsChunkedBody) {
  start_server();
  const std::string headers = "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
  RawConnection connection = open_connection();
  EXPECT_THAT(connection.send_text(headers + "2\r\nab\r\n2\r\ncd\r\n0\r\n\r\n").read_text("abcd"),
              EndsWith("\r\n\r\nabcd"));
  connection.send_text(headers + "7fffffffff\r\n" + std::string(kMaxBodyBytes + 1, 'x'));
  EXPECT_THAT(connection.read_text(), StartsWith("HTTP/1.1 413"));
}

TEST_F(HttpServerTest, RefusesMalformedAndOversizedHeaders) {
  start_server();
  EXPECT_THAT(open_connection().send_text("not http\r\n\r\n").read_text(),
              StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(
      open_connection().send_text("GET / HTTP/1.1\r\nX: " + std::string(40'000, 'x')).read_text(),
      StartsWith("HTTP/1.1 431"));
}

TEST_F(HttpServerTest, CountsTrailersTowardHeaderLimit) {
  start_server();
  const auto send_trailer = [&](const std::string& field) {
    return open_connection()
        .send_text(
            "POST / HTTP/1.1\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n\r\n"
            "1\r\na\r\n0\r\n" +
            field + "\r\n\r\n")
        .read_text();
  };
  EXPECT_THAT(send_trailer("X: " + std::string(70'000, 'x')), StartsWith("HTTP/1.1 431"));
  EXPECT_THAT(send_trailer(std::string(70'000, 'x') + ": x"), StartsWith("HTTP/1.1 431"));
  EXPECT_THAT(send_trailer("X: x"), StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpServerTest, LimitsHeadersThatArriveInSegments) {
  start_server();
  RawConnection connection = open_connection();
  connection.send_text("GET / HTTP/1.1\r\nConnection: close\r\nX");
  // Beast consumes the complete fields of a segment that ends one byte into the next field.
  for (int index = 0; index < 8; ++index) {
    std::this_thread::sleep_for(20ms);
    connection.send_text(": " + std::string(8'000, 'x') + "\r\nX");
  }
  EXPECT_THAT(connection.send_text(": x\r\n\r\n").read_text(), StartsWith("HTTP/1.1 431"));
}

TEST_F(HttpServerTest, ExceptionClosesOnlyItsConnection) {
  const CounterWatcher exceptions("http_exceptions_total", {});
  start_server();
  EXPECT_EQ(open_connection().send_text("GET /throw HTTP/1.1\r\n\r\n").read_text(), "");
  EXPECT_EQ(exceptions.get_increase(), 1);
  EXPECT_EQ(create_client()->send({"GET", "/"}).value().status, 200);
}

TEST_F(HttpServerTest, ReportsTimeoutOfEachPhase) {
  const CounterWatcher request_timeouts("http_refusals_total", {{"code", "request_timeout"}});
  const CounterWatcher handler_timeouts("http_refusals_total", {{"code", "unavailable"}});
  options_.header_timeout = options_.transfer_timeout = options_.handler_timeout = 1s;
  start_server();
  RawConnection in_headers = std::move(open_connection().send_text("GET / HTTP/1.1\r\n"));
  RawConnection in_body =
      std::move(open_connection().send_text("POST / HTTP/1.1\r\nContent-Length: 9\r\n\r\nab"));
  RawConnection in_handler =
      std::move(open_connection().send_text("GET /deferred HTTP/1.1\r\n\r\n"));
  EXPECT_THAT(in_headers.read_text(), StartsWith("HTTP/1.1 408"));
  EXPECT_THAT(in_body.read_text(), StartsWith("HTTP/1.1 408"));
  EXPECT_THAT(in_handler.read_text(), StartsWith("HTTP/1.1 503"));
  EXPECT_EQ(request_timeouts.get_increase(), 2);
  EXPECT_EQ(handler_timeouts.get_increase(), 1);
}

TEST_F(HttpServerTest, RefusesUploadsButNotOtherRequestsAtMemoryLimit) {
  options_.max_upload_bytes = 400'000;
  start_server();
  const std::string body(300'000, 'x');
  RawConnection upload = open_connection();
  upload.send_text("POST /deferred HTTP/1.1\r\nContent-Length: 300000\r\n\r\n" + body);
  const HttpResponder respond = deferred_responder_.get_future().get();

  const auto client = create_client();
  const HttpResponse refusal = client->send({"POST", "/", body}).value();
  EXPECT_EQ(refusal.status, 503);
  EXPECT_EQ(get_header(refusal.headers, "retry-after"), "1");
  EXPECT_THAT(refusal.body, HasSubstr("\"busy\""));
  EXPECT_EQ(client->send({"POST", "/alert", body}).value().status, 200);

  respond({200, "done"});
  EXPECT_THAT(upload.read_text("done"), EndsWith("done"));
  EXPECT_EQ(client->send({"POST", "/", body}).value().status, 200);
}

TEST_F(HttpServerTest, AnswersBusyAtConnectionLimit) {
  options_.max_connection_count = 1;
  start_server();
  RawConnection active = open_connection();
  active.send_text("GET /deferred HTTP/1.1\r\n\r\n");
  const HttpResponder respond = deferred_responder_.get_future().get();
  for (int attempt = 0; attempt < 3; ++attempt) {
    EXPECT_EQ(create_client()->send({"POST", "/", std::string(1 << 20, 'x')}).value().status, 503);
  }
  respond({200, "done"});
  EXPECT_THAT(active.read_text("done"), StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpServerTest, DisconnectedClientCancelsItsRequestAndExcludesNoOther) {
  options_.max_connection_count = 1;
  start_server();
  RawConnection connection = open_connection();
  connection.send_text("GET /deferred HTTP/1.1\r\n\r\n");
  const HttpResponder respond = deferred_responder_.get_future().get();
  EXPECT_FALSE(deferred_disconnection_.stop_requested());

  std::promise<void> cancellation;
  const std::stop_callback callback(deferred_disconnection_, [&] { cancellation.set_value(); });
  connection.close_output();
  ASSERT_EQ(cancellation.get_future().wait_for(30s), std::future_status::ready);
  EXPECT_EQ(create_client()->send({}).value().status, 200);
  respond({200, "done"});
  EXPECT_THAT(connection.read_text("done"), StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpServerTest, IdleConnectionDoesNotExcludeNewOnes) {
  options_.max_connection_count = 1;
  options_.header_timeout = 1h;
  start_server();
  RawConnection idle = open_connection();
  const auto deadline = std::chrono::steady_clock::now() + 30s;
  while (create_client()->send({}).value().status != 200) {
    ASSERT_LT(std::chrono::steady_clock::now(), deadline);
  }
  EXPECT_THAT(idle.read_text(), StartsWith("HTTP/1.1 503"));
}

TEST_F(HttpServerTest, StalledBodiesDoNotExcludeNewConnections) {
  options_.max_connection_count = 8;
  options_.header_timeout = 1h;
  start_server();
  std::vector<RawConnection> uploads;
  while (uploads.size() < 50) uploads.push_back(open_stalled_request("/", 100));
  EXPECT_EQ(create_client()->send({"POST", "/alert", "alert"}).value().body, "alert");
  EXPECT_THAT(uploads.front().read_text(), StartsWith("HTTP/1.1 503"));
}

TEST_F(HttpServerTest, LargerUnfinishedRequestYieldsItsMemory) {
  options_.max_buffered_bytes = 1000;
  start_server();
  RawConnection stalled = open_stalled_request("/alert", 1000);
  EXPECT_EQ(create_client()->send({"POST", "/alert", "alert"}).value().body, "alert");
  EXPECT_THAT(stalled.read_text(), StartsWith("HTTP/1.1 503"));
}

TEST_F(HttpServerTest, StalledUploadYieldsItsMemory) {
  options_.max_upload_bytes = 1000;
  start_server();
  RawConnection stalled = open_stalled_request("/", 1000);
  const auto client = create_client();
  const auto deadline = std::chrono::steady_clock::now() + 30s;
  while (client->send({"POST", "/", "upload"}).value().status != 200) {
    ASSERT_LT(std::chrono::steady_clock::now(), deadline);
  }
  EXPECT_THAT(stalled.read_text(), StartsWith("HTTP/1.1 503"));
}

TEST_F(HttpServerTest, SendsBodyStreamAfterBody) {
  start_server();
  RawConnection connection = open_connection();
  connection.send_text("GET /deferred HTTP/1.0\r\n\r\n");
  const auto read_chunk = [count = 0]() mutable {
    return ++count <= 3 ? std::to_string(count) : "";
  };
  deferred_responder_.get_future().get()({.body = "0", .body_stream = {{3, 0, read_chunk}}});
  EXPECT_THAT(connection.read_text(), AllOf(HasSubstr("Content-Length: 4"), EndsWith("\n0123")));
}

TEST_F(HttpServerTest, ClientRecoversFromTimeout) {
  start_server();
  const auto client = create_client(1s);
  EXPECT_EQ(client->send({"GET", "/deferred"}).error().code, ErrorCode::kTimeout);
  deferred_responder_.get_future().get()({200, "late"});
  EXPECT_EQ(client->send({"POST", "/", "next"}).value().body, "next");
}

TEST_F(HttpServerTest, ReportsPortInUse) {
  start_server();
  AsioLoop loop;
  EXPECT_THAT(
      HttpServer::listen(loop.get_io_context(), {server_->get_endpoint()}, nullptr).error().message,
      HasSubstr("cannot listen on 127.0.0.1:"));
}

TEST(HttpClientTest, ValidatesUrl) {
  for (const char* url : {"HTTP://localhost:80/", "https://[::1]", "127.0.0.1:7480"}) {
    EXPECT_TRUE(HttpClient::create({url})) << url;
  }
  for (const char* url : {"", "ftp://localhost:1", "http://localhost:1/v1", "localhost:port"}) {
    EXPECT_FALSE(HttpClient::create({url})) << url;
  }
}

TEST_F(HttpServerTest, DoesNotParseTheBodyOfAnUnknownTransferCodingAsARequest) {
  start_server();
  for (const std::string coding : {"gzip", "chunked, gzip"}) {
    EXPECT_THAT(open_connection()
                    .send_text("POST / HTTP/1.1\r\nTransfer-Encoding: " + coding +
                               "\r\n\r\nGET /denied HTTP/1.0\r\n\r\n")
                    .read_text(),
                AllOf(StartsWith("HTTP/1.1 400"), testing::Not(HasSubstr("denied"))));
  }
}

TEST_F(HttpServerTest, AcceptsAbsoluteTargetAndSendsDate) {
  start_server();
  EXPECT_THAT(
      open_connection().send_text("GET http://localhost/denied HTTP/1.0\r\n\r\n").read_text(),
      AllOf(StartsWith("HTTP/1.1 401"),
            testing::ContainsRegex("Date: ..., .. ... 2... ..:..:.. GMT")));
}

TEST_F(HttpServerTest, SendsNoContinueToHttp10Client) {
  start_server();
  EXPECT_THAT(
      open_connection()
          .send_text("POST / HTTP/1.0\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\nx")
          .read_text(),
      StartsWith("HTTP/1.1 200"));
}

TEST(HttpTlsTest, RefusesKeyOfAnotherAlgorithmThanTheCertificate) {
  const TemporaryDirectory directory;
  const HttpTlsFiles files{directory.get_path() / "api.crt", directory.get_path() / "api.key"};
  AsioLoop loop;
  ASSERT_TRUE(write_file_atomically(files.certificate_file,
                                    to_pem(create_ca(Asn{1}, loop.wall_now()).certificate)));
  ASSERT_TRUE(
      PEM_write_bio_PrivateKey(BioPointer(BIO_new_file(files.key_file.c_str(), "w")).get(),
                               KeyPointer(EVP_PKEY_Q_keygen(nullptr, nullptr, "ED448")).get(),
                               nullptr, nullptr, 0, nullptr, nullptr));
  EXPECT_FALSE(HttpServer::listen(loop.get_io_context(), {{"127.0.0.1", 0}, files}, nullptr));
}

// Only a TLS client reads `ca_file`, and create() does not connect.
TEST(HttpTlsTest, UrlWithoutSchemeUsesTlsBeyondLoopback) {
  EXPECT_FALSE(HttpClient::create({.url = "manager.example:7480", .ca_file = "absent.crt"}));
  EXPECT_TRUE(HttpClient::create({.url = "http://manager.example", .ca_file = "absent.crt"}));
  EXPECT_TRUE(HttpClient::create({.url = "localhost:7480", .ca_file = "absent.crt"}));
}

}  // namespace
}  // namespace bifrost
