#include "api/trace_response.h"

namespace bifrost {
namespace {

HttpResponse make_trace_response(const std::shared_ptr<const TraceResult>& result) {
  TraceJsonWriter writer(result);
  HttpResponse response{200, writer.read_chunk()};
  if (writer.is_done()) return response;
  HttpBodyStream stream{.retained_bytes = estimate_memory_size(*result)};
  for (TraceJsonWriter copy = writer; !copy.is_done();)
    stream.size_bytes += copy.read_chunk().size();
  stream.read_chunk = [writer = std::move(writer)]() mutable { return writer.read_chunk(); };
  response.body_stream = std::move(stream);
  return response;
}

}  // namespace

void send_trace_result(const ApiReply& reply, Result<TraceResult> result) {
  if (!result) return reply.send_error(result.error());
  reply.send(std::bind_front(make_trace_response,
                             std::make_shared<const TraceResult>(std::move(*result))));
}

}  // namespace bifrost
