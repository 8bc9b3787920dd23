/* The C client of a cellcascade tower, for C11 and C++11 on little-endian Linux. docs/c-client.md is the manual.
 *
 * It allocates no memory. Only cc_request_decision blocks. One thread may use a cc_client at a time.
 * SPDX-License-Identifier: Apache-2.0
 */
#ifndef CELLCASCADE_H
#define CELLCASCADE_H

#include <errno.h>
#include <poll.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <time.h>
#include <unistd.h>

#ifndef CLOCK_MONOTONIC
#error "cellcascade.h needs POSIX: compile with -D_POSIX_C_SOURCE=200809L or -std=gnu11"
#endif
#if __BYTE_ORDER__ != __ORDER_LITTLE_ENDIAN__
#error "cellcascade.h needs a little-endian CPU"
#endif

#define CC_MAX_PENDING_REQUESTS 256
#define CC_MAX_CLASS_COUNT 255
#define CC_MAX_OUTCOME_ID_COUNT 1024

enum cc_decision_type { CC_HANDOFF, CC_INTERFERENCE };
enum cc_source { CC_LOCAL = 1, CC_ESCALATED, CC_LOCAL_FALLBACK };
enum cc_flag { CC_FLAG_PROVISIONAL = 1, CC_FLAG_REDUCED_PRECISION = 2, CC_FLAG_FALLBACK_MODEL = 4 };
enum cc_reason {
    CC_REASON_NONE, CC_REASON_LINK_BUDGET, CC_REASON_HUB_OVERLOADED, CC_REASON_HUB_UNREACHABLE, CC_REASON_TIMEOUT,
    CC_REASON_GENERATION_UNAVAILABLE, CC_REASON_LOCAL_DEADLINE, CC_REASON_HUB_ERROR, CC_REASON_LINK_LATENCY
};
enum cc_error {
    CC_OK, CC_ERROR_NOT_READY, CC_ERROR_WRONG_FEATURE_COUNT, CC_ERROR_NON_FINITE, CC_ERROR_UNKNOWN_DECISION_TYPE,
    CC_ERROR_INVALID_OUTCOME, CC_ERROR_OVERLOADED,
    CC_ERROR_CONNECTION = 128, /* The tower is not listening, or closed the connection before it answered. */
    CC_ERROR_TIMEOUT,          /* The tower gave no answer within timeout_ns. */
    CC_ERROR_BUFFER_FULL       /* Too many requests are pending, or the message does not fit the send buffer. */
};

/* The layout is that of the wire record. If error is not CC_OK, only request_id is valid, and with
 * CC_ERROR_WRONG_FEATURE_COUNT also class_count, which is then the expected feature count. */
typedef struct {
    uint64_t request_id;
    uint32_t generation;
    float tower_confidence;
    uint8_t error, source, reason, action;
    uint16_t class_count;
    uint8_t flags, reserved;
    float probabilities[CC_MAX_CLASS_COUNT];
} cc_decision;

/* Names that end in an underscore are private. */
enum { CC_VERSION_ = 2, CC_REQUESTS_ = 1, CC_DECISIONS_, CC_OUTCOMES_, CC_STATUS_, CC_PROTOCOL_ERROR_, CC_CLIENT_SCHEMA_ };
enum { CC_OUTCOMES_BY_ID_ = 8 };
enum { CC_MAX_LOCAL_AGE_NS_ = 19500000, CC_FALLBACK_AGE_NS_ = 57000000, CC_MAX_ESCALATED_AGE_NS_ = 59500000 };

typedef struct {
    uint8_t version, kind;
    uint16_t width;
    uint32_t payload_bytes;
} cc_header_;

typedef struct {
    uint64_t request_id; /* 0 if the slot is free; otherwise the slot index modulo CC_MAX_PENDING_REQUESTS. */
    int64_t issued_ns, return_at_ns;
    bool has_provisional, has_final;
    uint8_t error; /* The result if no record has arrived by return_at_ns. */
} cc_slot_;

/* About 700 kB, so do not put it on a small stack. */
typedef struct {
    int64_t timeout_ns;
    const char *client_schema;      /* NULL, or the JSON of a CLIENT_SCHEMA frame. Set it before the first request. */
    uint64_t refused_outcome_count; /* The calls with outcomes that the tower has refused. */
    char message[256];              /* The tower's last explanation of a refusal or of a protocol error. */

    struct sockaddr_un address_;
    int descriptor_;
    pid_t process_id_; /* Of the process that opened descriptor_. */
    uint64_t sequence_;
    cc_header_ frame_; /* The frame being received. Its payload_bytes counts what remains. */
    size_t input_bytes_, output_bytes_;
    cc_slot_ slots_[CC_MAX_PENDING_REQUESTS];
    cc_decision provisional_[CC_MAX_PENDING_REQUESTS], final_[CC_MAX_PENDING_REQUESTS];
    unsigned char input_[1 << 14], output_[1 << 17];
} cc_client;

static inline int64_t cc_get_time_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return (int64_t)now.tv_sec * 1000000000 + now.tv_nsec;
}

/* Returns false if socket_path is too long. The client connects on first use, and again after a failure. */
static inline bool cc_init_client(cc_client *client, const char *socket_path) {
    memset(client, 0, sizeof *client);
    client->timeout_ns = 1000000000;
    client->descriptor_ = -1;
    client->address_.sun_family = AF_UNIX;
    if (strlen(socket_path) >= sizeof client->address_.sun_path) return false;
    strcpy(client->address_.sun_path, socket_path);
    return true;
}

/* Passes the queued outcomes to the kernel without blocking. SO_SNDBUF can grow to twice net.core.wmem_max,
 * which by default adds more room than output_ has. */
static inline void cc_flush_output_(cc_client *client) {
    int size_bytes = sizeof client->output_ * 4;
    if (!client->output_bytes_ || client->process_id_ != getpid()) return;
    setsockopt(client->descriptor_, SOL_SOCKET, SO_SNDBUF, &size_bytes, sizeof size_bytes);
    send(client->descriptor_, client->output_, client->output_bytes_, MSG_NOSIGNAL);
}

/* Each pending request then has its result: a decision, a fallback or CC_ERROR_CONNECTION.
 * The tower still receives the outcomes that were reported. */
static inline void cc_close_connection(cc_client *client) {
    if (client->descriptor_ >= 0) {
        cc_flush_output_(client);
        close(client->descriptor_);
    }
    client->descriptor_ = -1;
    client->input_bytes_ = client->output_bytes_ = client->frame_.payload_bytes = 0;
    for (size_t index = 0; index < CC_MAX_PENDING_REQUESTS; index++) {
        client->slots_[index].return_at_ns = 0;
        client->slots_[index].error = CC_ERROR_CONNECTION;
    }
}

static inline void cc_store_record_(cc_client *client, const unsigned char *record, size_t size_bytes) {
    uint64_t request_id;
    memcpy(&request_id, record, sizeof request_id);
    size_t index = request_id % CC_MAX_PENDING_REQUESTS;
    cc_slot_ *slot = &client->slots_[index];
    if (slot->request_id != request_id) return; /* The caller already has its fallback. */
    bool is_provisional = record[offsetof(cc_decision, flags)] & CC_FLAG_PROVISIONAL;
    memcpy(is_provisional ? &client->provisional_[index] : &client->final_[index], record, size_bytes);
    *(is_provisional ? &slot->has_provisional : &slot->has_final) = true;
    slot->return_at_ns = slot->has_final ? 0 : slot->issued_ns + CC_FALLBACK_AGE_NS_;
}

/* Consumes the complete headers and records of the input buffer. Returns false if the stream is invalid. */
static inline bool cc_parse_input_(cc_client *client) {
    cc_header_ *frame = &client->frame_;
    const unsigned char *data = client->input_;
    for (size_t step_bytes; client->input_bytes_; data += step_bytes, client->input_bytes_ -= step_bytes) {
        if (!frame->payload_bytes) {
            if (client->input_bytes_ < (step_bytes = sizeof *frame)) break;
            memcpy(frame, data, sizeof *frame);
            if (frame->version != CC_VERSION_) return false;
            if (frame->kind == CC_STATUS_ && frame->width) client->refused_outcome_count++;
            if (frame->kind == CC_PROTOCOL_ERROR_ || (frame->kind == CC_STATUS_ && frame->width)) client->message[0] = 0;
            continue;
        }
        if (frame->kind == CC_DECISIONS_) {
            step_bytes = offsetof(cc_decision, probabilities) + sizeof(float) * frame->width;
            if (frame->width > CC_MAX_CLASS_COUNT || frame->payload_bytes < step_bytes) return false;
            if (client->input_bytes_ < step_bytes) break;
            cc_store_record_(client, data, step_bytes);
        } else {
            step_bytes = client->input_bytes_ < frame->payload_bytes ? client->input_bytes_ : frame->payload_bytes;
            if (frame->kind == CC_STATUS_ || frame->kind == CC_PROTOCOL_ERROR_) {
                size_t length = strlen(client->message);
                for (size_t index = 0; index < step_bytes && length + 1 < sizeof client->message; index++)
                    client->message[length++] = (char)data[index];
                client->message[length] = 0;
            }
        }
        frame->payload_bytes -= (uint32_t)step_bytes;
    }
    memmove(client->input_, data, client->input_bytes_);
    return true;
}

/* After a fork, the socket, the queued output and the pending requests belong to the parent process. */
static inline void cc_close_inherited_connection_(cc_client *client) {
    if (client->process_id_ == getpid()) return;
    cc_close_connection(client);
    memset(client->slots_, 0, sizeof client->slots_);
}

static inline void cc_receive_input_(cc_client *client) {
    while (client->descriptor_ >= 0) {
        size_t offset = client->input_bytes_;
        ssize_t size_bytes = recv(client->descriptor_, client->input_ + offset, sizeof client->input_ - offset, 0);
        if (size_bytes < 0 && errno == EAGAIN) return;
        if (size_bytes > 0) client->input_bytes_ += (size_t)size_bytes;
        if (size_bytes <= 0 || !cc_parse_input_(client)) cc_close_connection(client);
    }
}

/* Returns false after a failure. cc_receive_input_ then closes the connection, once it has read the remaining answers. */
static inline bool cc_send_output_(cc_client *client) {
    if (!client->output_bytes_) return true;
    ssize_t size_bytes = send(client->descriptor_, client->output_, client->output_bytes_, MSG_NOSIGNAL);
    if (size_bytes <= 0) return errno != EPIPE && errno != ECONNRESET;
    client->output_bytes_ -= (size_t)size_bytes;
    memmove(client->output_, client->output_ + size_bytes, client->output_bytes_);
    return true;
}

static inline void cc_append_output_(cc_client *client, const void *data, size_t size_bytes) {
    memcpy(client->output_ + client->output_bytes_, data, size_bytes);
    client->output_bytes_ += size_bytes;
}

/* Appends a header if the whole frame fits. */
static inline bool cc_begin_frame_(cc_client *client, uint8_t kind, uint16_t width, uint64_t payload_bytes) {
    cc_header_ header = {CC_VERSION_, kind, width, (uint32_t)payload_bytes};
    if (sizeof header + payload_bytes > sizeof client->output_ - client->output_bytes_) return false;
    cc_append_output_(client, &header, sizeof header);
    return true;
}

/* Starts the request IDs at a pseudorandom value from 2^32 to about 2^48, so that they differ between clients. */
static inline void cc_seed_sequence_(cc_client *client) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    const uint64_t parts[] = {(uint64_t)now.tv_sec, (uint64_t)now.tv_nsec, (uint64_t)getpid(), (uintptr_t)client};
    uint64_t hash = 0;
    for (size_t index = 0; index < 4; index++) hash = (hash ^ hash >> 32 ^ parts[index]) * 0x9e3779b97f4a7c15u;
    client->sequence_ = (1u << 24) + (hash >> 24);
}

static inline bool cc_ensure_connection_(cc_client *client) {
    cc_close_inherited_connection_(client);
    cc_send_output_(client);
    cc_receive_input_(client); /* Detects a restart of the tower. */
    if (client->descriptor_ >= 0) return true;
    size_t schema_bytes = client->client_schema ? strlen(client->client_schema) : 0;
    if (client->process_id_ != getpid()) cc_seed_sequence_(client);
    client->process_id_ = getpid();
    client->descriptor_ = socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
    if (client->descriptor_ < 0 ||
        connect(client->descriptor_, (const struct sockaddr *)&client->address_, sizeof client->address_) ||
        (schema_bytes && !cc_begin_frame_(client, CC_CLIENT_SCHEMA_, 0, schema_bytes))) {
        cc_close_connection(client);
        return false;
    }
    if (schema_bytes) cc_append_output_(client, client->client_schema, schema_bytes);
    return true;
}

/* Frees the slot, and applies the final-label rule. The clock is read last, so that the label is true on return. */
static inline void cc_finish_request_(cc_client *client, size_t index, cc_decision *decision) {
    cc_slot_ slot = client->slots_[index];
    client->slots_[index].request_id = 0;
    bool needs_provisional = slot.has_provisional;
    if (slot.has_final) {
        *decision = client->final_[index];
        int64_t age_ns = cc_get_time_ns() - slot.issued_ns;
        if (decision->source == CC_LOCAL && age_ns > CC_MAX_LOCAL_AGE_NS_) {
            decision->source = CC_LOCAL_FALLBACK;
            decision->reason = CC_REASON_LOCAL_DEADLINE;
        }
        needs_provisional &= decision->source == CC_ESCALATED && age_ns > CC_MAX_ESCALATED_AGE_NS_;
    } else {
        memset(decision, 0, sizeof *decision);
        decision->request_id = slot.request_id;
        decision->error = slot.error;
    }
    if (needs_provisional) {
        *decision = client->provisional_[index];
        decision->flags = 0;
    }
}

static inline int cc_prepare_wait_(const cc_client *client, int64_t until_ns, struct pollfd *descriptor) {
    descriptor->fd = client->descriptor_;
    descriptor->events = client->output_bytes_ ? POLLIN | POLLOUT : POLLIN;
    descriptor->revents = 0;
    if (until_ns == INT64_MAX) return -1;
    int64_t timeout_ms = (until_ns - cc_get_time_ns() + 999999) / 1000000;
    return timeout_ms < 0 ? 0 : timeout_ms > INT32_MAX ? INT32_MAX : (int)timeout_ms;
}

/* Sends one row. Deadlines count from issued_ns, a cc_get_time_ns value; 0 means now.
 * After CC_OK, cc_take_decision returns exactly one result with *request_id. */
static inline enum cc_error cc_submit_request(cc_client *client, uint8_t decision_type, const float *features,
                                              uint16_t feature_count, int64_t issued_ns, uint64_t *request_id) {
    int64_t now_ns = cc_get_time_ns();
    size_t index = 0;
    if (!cc_ensure_connection_(client)) return CC_ERROR_CONNECTION;
    while (index < CC_MAX_PENDING_REQUESTS && client->slots_[index].request_id) index++;
    if (index == CC_MAX_PENDING_REQUESTS || !cc_begin_frame_(client, CC_REQUESTS_, feature_count, 20 + 4u * feature_count))
        return CC_ERROR_BUFFER_FULL;
    *request_id = ++client->sequence_ * CC_MAX_PENDING_REQUESTS + index;
    issued_ns = issued_ns > 0 && issued_ns < now_ns ? issued_ns : now_ns;
    int64_t timeout_ns = client->timeout_ns < INT64_MAX / 2 ? client->timeout_ns : INT64_MAX / 2; /* The sum must fit. */
    cc_slot_ slot = {*request_id, issued_ns, now_ns + timeout_ns, false, false, CC_ERROR_TIMEOUT};
    client->slots_[index] = slot;
    uint8_t fields[4] = {decision_type, 0, 0, 0};
    cc_append_output_(client, request_id, sizeof *request_id);
    cc_append_output_(client, &issued_ns, sizeof issued_ns);
    cc_append_output_(client, fields, sizeof fields);
    cc_append_output_(client, features, sizeof(float) * feature_count);
    cc_send_output_(client);
    return CC_OK;
}

/* Fills *descriptor, and returns the timeout for poll in milliseconds, or -1. Call it before each wait. */
static inline int cc_prepare_poll(const cc_client *client, struct pollfd *descriptor) {
    int64_t until_ns = INT64_MAX;
    for (const cc_slot_ *slot = client->slots_; slot < client->slots_ + CC_MAX_PENDING_REQUESTS; slot++)
        if (slot->request_id && slot->return_at_ns < until_ns) until_ns = slot->return_at_ns;
    return cc_prepare_wait_(client, until_ns, descriptor);
}

/* Stores one result in *decision, or returns false if none is due. After each wait, call it until it returns false. */
static inline bool cc_take_decision(cc_client *client, cc_decision *decision) {
    cc_close_inherited_connection_(client);
    cc_send_output_(client);
    cc_receive_input_(client);
    int64_t now_ns = cc_get_time_ns();
    const cc_slot_ *oldest = NULL;
    for (const cc_slot_ *slot = client->slots_; slot < client->slots_ + CC_MAX_PENDING_REQUESTS; slot++)
        if (slot->request_id && slot->return_at_ns <= now_ns && (!oldest || slot->request_id < oldest->request_id))
            oldest = slot;
    if (oldest) cc_finish_request_(client, (size_t)(oldest - client->slots_), decision);
    return oldest != NULL;
}

/* Sends one row and waits for its result. *decision is valid after CC_OK. */
static inline enum cc_error cc_request_decision(cc_client *client, uint8_t decision_type, const float *features,
                                                uint16_t feature_count, int64_t issued_ns, cc_decision *decision) {
    uint64_t request_id;
    enum cc_error error = cc_submit_request(client, decision_type, features, feature_count, issued_ns, &request_id);
    if (error) return error;
    size_t index = request_id % CC_MAX_PENDING_REQUESTS;
    struct pollfd descriptor;
    for (int timeout_ms; (timeout_ms = cc_prepare_wait_(client, client->slots_[index].return_at_ns, &descriptor));) {
        poll(&descriptor, 1, timeout_ms);
        cc_send_output_(client);
        cc_receive_input_(client);
    }
    cc_finish_request_(client, index, decision);
    return (enum cc_error)decision->error;
}

/* Queues the correct class of each of row_count consecutive rows of features, for training. */
static inline enum cc_error cc_report_outcomes(cc_client *client, uint8_t decision_type, const float *features,
                                               uint16_t feature_count, const uint8_t *labels, uint16_t row_count) {
    if (!cc_ensure_connection_(client)) return CC_ERROR_CONNECTION;
    if (!cc_begin_frame_(client, CC_OUTCOMES_, feature_count, (uint64_t)row_count * (4 + 4u * feature_count)))
        return CC_ERROR_BUFFER_FULL;
    for (size_t row = 0; row < row_count; row++) {
        uint8_t fields[4] = {decision_type, labels[row], 0, 0};
        cc_append_output_(client, fields, sizeof fields);
        cc_append_output_(client, features + row * feature_count, sizeof(float) * feature_count);
    }
    return cc_send_output_(client) ? CC_OK : CC_ERROR_CONNECTION;
}

/* Like cc_report_outcomes, for up to CC_MAX_OUTCOME_ID_COUNT decisions of the last seconds. */
static inline enum cc_error cc_report_outcomes_by_id(cc_client *client, const uint64_t *request_ids,
                                                     const uint8_t *labels, uint16_t row_count) {
    if (!cc_ensure_connection_(client)) return CC_ERROR_CONNECTION;
    if (row_count > CC_MAX_OUTCOME_ID_COUNT || !cc_begin_frame_(client, CC_OUTCOMES_BY_ID_, 0, 16u * row_count))
        return CC_ERROR_BUFFER_FULL;
    for (size_t row = 0; row < row_count; row++) {
        uint64_t fields[2] = {request_ids[row], labels[row]};
        cc_append_output_(client, fields, sizeof fields);
    }
    return cc_send_output_(client) ? CC_OK : CC_ERROR_CONNECTION;
}

#endif
