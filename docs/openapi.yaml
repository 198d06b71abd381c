openapi: 3.1.0
info:
  title: Bifrost manager API
  version: "1"
  description: >-
    Traces spoofed floods across an alliance and controls the resulting rate limits. A token that is
    scoped to prefixes may call only the operations with `x-scoped: true`.
security:
  - token: []

paths:
  /v1/incidents:
    post:
      operationId: submitAlert
      x-scoped: true
      summary: Open an incident, or merge the alert into an open one
      security: [token: [operator]]
      parameters: [$ref: "#/components/parameters/IfMatch"]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Alert"}}}
      responses:
        "200": {$ref: "#/components/responses/Incident"}
        "201": {$ref: "#/components/responses/Incident"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listIncidents
      x-scoped: true
      summary: List the open incidents, then one page of the closed ones
      parameters:
        - {name: state, in: query, schema: {enum: [all, open, closed], default: all}}
        - $ref: "#/components/parameters/Destination"
        - $ref: "#/components/parameters/Since"
        - $ref: "#/components/parameters/Until"
        - {name: limit, in: query, description: Of the closed incidents., schema: {type: integer, minimum: 1, maximum: 1000, default: 200}}
        - {name: before, in: query, description: An earlier response's "next". The open incidents are then omitted., schema: {type: string}}
      responses:
        "200":
          description: The incidents.
          content:
            application/json:
              schema:
                type: object
                required: [incidents, history]
                properties:
                  incidents: {type: array, items: {$ref: "#/components/schemas/Incident"}}
                  next: {type: [string, "null"]}
                  history: {$ref: "#/components/schemas/History"}
        default: {$ref: "#/components/responses/Error"}

  /v1/incidents/{id}:
    parameters: [$ref: "#/components/parameters/Id"]
    get:
      operationId: getIncident
      x-scoped: true
      summary: Show an incident
      responses:
        "200": {$ref: "#/components/responses/Incident"}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: setToleratedRate
      summary: Change the tolerated rate
      security: [token: [operator]]
      parameters: [$ref: "#/components/parameters/IfMatch"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [tolerated_pps]
              properties:
                tolerated_pps: {oneOf: [{type: number, minimum: 0}, {const: automatic}]}
      responses:
        "200": {$ref: "#/components/responses/Incident"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: closeIncident
      x-scoped: true
      summary: Close an incident and withdraw its limits
      security: [token: [operator]]
      parameters:
        - $ref: "#/components/parameters/IfMatch"
        - name: silence_s
          in: query
          description: Ignore the built-in detector for this traffic for at least this long.
          schema: {type: integer, minimum: 0, maximum: 86400, default: 0}
      responses:
        "200": {$ref: "#/components/responses/Incident"}
        default: {$ref: "#/components/responses/Error"}

  /v1/incidents/{id}/samples:
    parameters: [$ref: "#/components/parameters/Id"]
    post:
      operationId: addSamples
      summary: Offer further samples of the flood
      security: [token: [operator]]
      requestBody: {$ref: "#/components/requestBodies/Capture"}
      responses:
        "200":
          description: The number of packets that fit the incident and the retention window.
          content:
            application/json:
              schema:
                type: object
                required: [accepted_count, skipped_count]
                properties:
                  accepted_count: {type: integer}
                  skipped_count: {type: integer}
                  capture_truncated: {type: boolean, description: The file ends inside a record.}
        default: {$ref: "#/components/responses/Error"}

  /v1/incidents/{id}/overrides:
    parameters: [$ref: "#/components/parameters/Id"]
    post:
      operationId: setLinkOverride
      summary: Order, pin or lift the limit on one confirmed entry
      security: [token: [operator]]
      parameters: [$ref: "#/components/parameters/IfMatch"]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Override"}}}
      responses:
        "200": {$ref: "#/components/responses/Incident"}
        default: {$ref: "#/components/responses/Error"}

  /v1/incidents/{id}/report:
    parameters: [$ref: "#/components/parameters/Id"]
    get:
      operationId: getReport
      x-scoped: true
      summary: Get a report to send to a peer
      parameters:
        - {name: format, in: query, schema: {enum: [markdown, json, dot], default: markdown}}
      responses:
        "200":
          description: The report.
          content:
            text/markdown: {schema: {type: string}}
            text/vnd.graphviz: {schema: {type: string}}
            application/json: {schema: {$ref: "#/components/schemas/Incident"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/incidents/{id}/timeline:
    parameters: [$ref: "#/components/parameters/Id"]
    get:
      operationId: getTimeline
      x-scoped: true
      summary: Show what happened when, with the notes and volumes
      responses:
        "200":
          description: The timeline.
          content: {application/json: {schema: {$ref: "#/components/schemas/Timeline"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/incidents/{id}/notes:
    parameters: [$ref: "#/components/parameters/Id"]
    get:
      operationId: listNotes
      x-scoped: true
      summary: List the notes, oldest first
      responses:
        "200":
          description: The notes. A scoped token gets only the public ones.
          content:
            application/json:
              schema:
                type: object
                required: [notes, history]
                properties:
                  notes: {type: array, items: {$ref: "#/components/schemas/Note"}}
                  history: {$ref: "#/components/schemas/History"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: addNote
      x-scoped: true
      summary: Add a note to an open or closed incident
      description: A repeat with the same If-Match, or within 60 s, returns the first note.
      security: [token: [operator]]
      parameters: [$ref: "#/components/parameters/IfMatch"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [text]
              properties:
                text: {type: string, description: At most 4096 bytes.}
                public: {type: boolean, default: false, description: A scoped token's note is always public.}
      responses:
        "200":
          description: The note, which a majority of the nodes has stored.
          content: {application/json: {schema: {$ref: "#/components/schemas/Note"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/incidents/{id}/export:
    parameters: [$ref: "#/components/parameters/Id"]
    get:
      operationId: exportIncident
      x-scoped: true
      summary: Get the whole incident with its timeline and notes, or its rates as CSV
      parameters:
        - {name: format, in: query, schema: {enum: [json, markdown, csv], default: json}}
        - name: notes
          in: query
          description: "`all` adds the internal notes, except for a scoped token."
          schema: {enum: [public, all], default: public}
      responses:
        "200":
          description: The export.
          content:
            text/markdown: {schema: {type: string}}
            text/csv: {schema: {type: string}}
            application/json:
              schema:
                type: object
                required: [incident, timeline, notes]
                properties:
                  incident: {$ref: "#/components/schemas/Incident"}
                  timeline: {$ref: "#/components/schemas/Timeline"}
                  notes: {type: array, items: {$ref: "#/components/schemas/Note"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/webhooks/alertmanager:
    post:
      operationId: submitAlertmanagerNotification
      x-scoped: true
      summary: Open an incident for each firing alert; ignore resolved ones
      security: [token: [operator]]
      parameters: [$ref: "#/components/parameters/IfMatch"]
      requestBody:
        required: true
        description: An Alertmanager webhook notification, version 4.
        content: {application/json: {schema: {type: object, required: [alerts]}}}
      responses:
        "200":
          description: Every firing alert has an open incident.
          content:
            application/json:
              schema:
                type: object
                required: [incident_ids]
                properties:
                  incident_ids: {type: array, items: {type: string}}
                  confirmed: {type: boolean, description: A majority of the nodes has every alert.}
        default: {$ref: "#/components/responses/Error"}

  /v1/traces:
    post:
      operationId: traceCapture
      summary: Find the links that carried each packet; places no limit
      security: [token: [operator]]
      parameters:
        - name: time
          in: query
          description: Search around each timestamp, or in the whole retention window.
          schema: {enum: [capture, any], default: capture}
        - name: recursion
          in: query
          description: follow_matches is classic traceback, a benchmark baseline that can miss members.
          schema: {enum: [complete, follow_matches], default: complete}
        - name: source
          in: query
          description: An own prefix. Traces the packets from it, to any destination.
          schema: {type: string}
      requestBody: {$ref: "#/components/requestBodies/Capture"}
      responses:
        "200":
          description: The trace.
          content: {application/json: {schema: {$ref: "#/components/schemas/Trace"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/traces/live:
    post:
      operationId: traceLivePackets
      summary: Sample one outbound packet at each of this member's probes and trace it
      security: [token: [operator]]
      parameters:
        - name: destination
          in: query
          required: true
          description: A prefix that this member may protect.
          schema: {type: string}
      responses:
        "200":
          description: The trace. It has no packets when no probe saw one within 1.5 s.
          content: {application/json: {schema: {$ref: "#/components/schemas/Trace"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/source-traces:
    post:
      operationId: traceSource
      summary: Sample and trace the UDP packets from an own prefix to a port; places no limit
      security: [token: [operator]]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [source, destination_port]
              properties:
                source: {type: string}
                destination_port: {$ref: "#/components/schemas/Uint16"}
      responses:
        "200":
          description: The links on which the packets of about a second entered.
          content:
            application/json:
              schema:
                type: object
                required: [match, sample_count, entries, unreached, risk]
                properties:
                  match: {type: string}
                  sample_count: {type: integer}
                  entries: {$ref: "#/components/schemas/RequestEntries"}
                  unreached: {$ref: "#/components/schemas/Unreached"}
                  risk: {enum: [unprobed_exit, multihomed, null], description: Why unsent_count proves no forgery.}
                  explanation: {type: string}
                  members: {type: array, items: {$ref: "#/components/schemas/Member"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/spoofing:
    get:
      operationId: listSpoofingLinks
      summary: List this member's links that have had a lease with proven forgery
      responses:
        "200":
          description: The links, latest first, from the latest 10,000 records of such leases.
          content:
            application/json:
              schema:
                type: object
                required: [links, history]
                properties:
                  history: {$ref: "#/components/schemas/History"}
                  links:
                    type: array
                    items:
                      type: object
                      properties:
                        link: {type: string}
                        direction: {$ref: "#/components/schemas/Direction"}
                        peers: {$ref: "#/components/schemas/Peers"}
                        active: {type: boolean, description: Such a lease has not ended.}
                        first_unix_s: {type: number}
                        last_unix_s: {type: number}
                        incident_count: {type: integer}
                        requester_asns: {type: array, items: {type: integer}}
                        sources: {type: array, items: {type: string}, description: Up to 16 forged prefixes.}
                        ports: {type: array, items: {type: integer}}
                        dropped_packet_count: {type: integer}
                        lease_id: {type: string, description: The latest lease; see its abuse report.}
        default: {$ref: "#/components/responses/Error"}

  /v1/leases:
    get:
      operationId: listLeases
      summary: List the limits in this member's own network
      parameters:
        - {name: state, in: query, schema: {enum: [current, ended], default: current}}
        - $ref: "#/components/parameters/Destination"
      responses:
        "200":
          description: The leases.
          content:
            application/json:
              schema:
                type: object
                required: [leases, complete]
                properties:
                  leases: {$ref: "#/components/schemas/Leases"}
                  complete: {type: boolean, description: False while an enforcer is disconnected.}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: revokeAllLeases
      summary: Revoke every lease
      security: [token: [operator]]
      parameters: [$ref: "#/components/parameters/IfMatch"]
      responses:
        "200": {$ref: "#/components/responses/Decision"}
        default: {$ref: "#/components/responses/Error"}

  /v1/leases/{id}:
    parameters: [$ref: "#/components/parameters/Id"]
    delete:
      operationId: revokeLease
      summary: Remove a limit and refuse its renewal
      security: [token: [operator]]
      parameters: [$ref: "#/components/parameters/IfMatch"]
      responses:
        "200": {$ref: "#/components/responses/Decision"}
        default: {$ref: "#/components/responses/Error"}

  /v1/leases/{id}/approval:
    parameters: [$ref: "#/components/parameters/Id"]
    post:
      operationId: approveLease
      summary: Approve a lease, or lift its revocation
      security: [token: [operator]]
      parameters:
        - $ref: "#/components/parameters/IfMatch"
        - name: expected_state
          in: query
          description: Fail with 409 unless the lease is still in this state.
          schema: {enum: [any, awaiting_approval, revoked], default: any}
        - name: revocation_id
          in: query
          description: >-
            Fail with 409 unless this is the lease's latest revocation. Required to lift a
            revocation that followed an approval of the lease.
          schema: {type: integer}
      responses:
        "200": {$ref: "#/components/responses/Decision"}
        default: {$ref: "#/components/responses/Error"}

  /v1/leases/{id}/report:
    parameters: [$ref: "#/components/parameters/Id"]
    get:
      operationId: getAbuseReport
      summary: Get the rules, drops and sample headers of a lease's incident in this network
      parameters:
        - {name: format, in: query, schema: {enum: [markdown, json], default: markdown}}
      responses:
        "200":
          description: The report.
          content:
            text/markdown: {schema: {type: string}}
            application/json:
              schema:
                type: object
                required: [incident_id, member, requester, leases]
                properties:
                  incident_id: {type: string}
                  member: {$ref: "#/components/schemas/Member"}
                  requester: {$ref: "#/components/schemas/Member"}
                  dropped_packet_count: {type: integer, description: Absent if no rule counts drops.}
                  leases: {$ref: "#/components/schemas/Leases"}
        default: {$ref: "#/components/responses/Error"}

  /v1/audit:
    get:
      operationId: listAuditRecords
      summary: Read the audit log, newest first
      parameters:
        - {name: incident, in: query, description: Includes its merged identifiers., schema: {type: string}}
        - {name: action, in: query, schema: {type: string}}
        - {name: actor, in: query, schema: {type: string}}
        - name: destination
          in: query
          description: Selects the records of incidents, leases and changes with an overlapping prefix, revocations of all leases, and prefix changes that omit prefixes.
          schema: {type: string}
        - $ref: "#/components/parameters/Since"
        - $ref: "#/components/parameters/Until"
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - {name: before, in: query, description: An earlier response's "next"., schema: {type: string}}
      responses:
        "200":
          description: One page of records.
          content:
            application/json:
              schema:
                type: object
                required: [records, next, history]
                properties:
                  records: {type: array, items: {$ref: "#/components/schemas/AuditRecord"}}
                  next: {type: [string, "null"]}
                  history: {$ref: "#/components/schemas/History"}
        default: {$ref: "#/components/responses/Error"}

  /v1/probes:
    get:
      operationId: listProbes
      summary: List this member's probes
      responses:
        "200":
          description: The probes.
          content:
            application/json:
              schema:
                type: object
                required: [probes]
                properties:
                  probes: {type: array, items: {$ref: "#/components/schemas/Probe"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/connections:
    get:
      operationId: listConnections
      summary: List this manager's peers, with certificate expiry and the cause of any failure
      responses:
        "200":
          description: The peers. Measurements are present only while a peer is connected.
          content:
            application/json:
              schema:
                type: object
                required: [node, certificate_expiry_unix_s, connections]
                properties:
                  node: {type: string}
                  certificate_expiry_unix_s: {type: number}
                  connections:
                    type: array
                    items:
                      type: object
                      required: [node, address, connected, last_error]
                      properties:
                        node: {type: string}
                        address: {type: string}
                        connected: {type: boolean}
                        last_error: {type: string}
                        responsive: {type: boolean}
                        round_trip_ms: {type: number}
                        clock_offset_ms: {type: number}
                        certificate_expiry_unix_s: {type: number}
        default: {$ref: "#/components/responses/Error"}

  /v1/members:
    get:
      operationId: listMembers
      summary: List the members in the roster
      responses:
        "200":
          description: The members.
          content:
            application/json:
              schema:
                type: object
                required: [members, roster_version]
                properties:
                  members: {type: array, items: {$ref: "#/components/schemas/Member"}}
                  roster_version: {type: integer}
        default: {$ref: "#/components/responses/Error"}

  /v1/roster:
    get:
      operationId: getRosterStatus
      summary: Ask every member for its roster version and release
      responses:
        "200":
          description: The versions, within 3 s.
          content:
            application/json:
              schema:
                type: object
                required: [version, newest_version, auto_install, members]
                properties:
                  version: {type: integer, description: The installed one.}
                  newest_version: {type: integer, description: Installed or received from a peer.}
                  auto_install: {type: boolean}
                  members:
                    type: array
                    items:
                      type: object
                      required: [asn, name, contact, roster_version, release]
                      properties:
                        asn: {type: integer}
                        name: {type: string}
                        contact: {type: string}
                        roster_version: {type: [integer, "null"], description: Null if unreached.}
                        release: {type: [string, "null"], description: Also null while one of its managers runs commit 3ceab89.}
                        unreached_reason: {type: string}
        default: {$ref: "#/components/responses/Error"}

  /v1/prefixes:
    get:
      operationId: listPrefixes
      summary: List a member's prefixes, as this manager validates them
      parameters:
        - {name: asn, in: query, description: By default this member., schema: {type: string}}
        - {name: state, in: query, schema: {enum: [all, valid, invalid], default: all}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 100000, default: 1000}}
        - {name: after, in: query, description: The `next` of an earlier response., schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Prefixes"}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: changePrefixes
      summary: Publish and withdraw up to 4,096 prefixes
      description: The response lists the prefixes of the request, once this manager applies the change.
      security: [token: [operator]]
      parameters: [$ref: "#/components/parameters/IfMatch"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                add: {type: array, items: {type: string}}
                withdraw: {type: array, items: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Prefixes"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: replacePrefixes
      summary: Replace the prefixes of the source `api`
      description: The body has at most 64 MiB. The response lists the member's invalid prefixes.
      security: [token: [operator]]
      parameters: [$ref: "#/components/parameters/IfMatch"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [prefixes]
              properties:
                prefixes: {type: array, maxItems: 2000000, items: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Prefixes"}
        default: {$ref: "#/components/responses/Error"}

  /v1/status:
    get:
      operationId: getStatus
      summary: Show this manager's connections
      responses:
        "200":
          description: The status.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Error"}

  /metrics:
    get:
      operationId: getMetrics
      summary: Get the Prometheus metrics
      responses:
        "200":
          description: The text exposition format.
          content: {text/plain: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/session:
    get:
      operationId: getSession
      summary: Show whom the token stands for, and what it may do
      x-scoped: true
      responses:
        "200":
          description: The caller.
          content:
            application/json:
              schema:
                type: object
                required: [name, role, prefixes, asn, member_name, unix_s]
                properties:
                  name: {type: string, description: The actor in the audit log.}
                  role: {enum: [operator, read_only]}
                  prefixes: {type: [array, "null"], items: {type: string}, description: The scope. Null for the whole member.}
                  signed_in: {type: boolean, description: The token is a session or a provider's token.}
                  asn: {type: integer}
                  member_name: {type: string}
                  unix_s: {type: number}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: signOut
      x-scoped: true
      summary: End all sessions of the caller, at every replica
      parameters: [$ref: "#/components/parameters/IfMatch"]
      responses:
        "200": {$ref: "#/components/responses/SignOut"}
        default: {$ref: "#/components/responses/Error"}

  /v1/sessions:
    delete:
      operationId: signOutPerson
      summary: End all sessions of a person, at every replica
      security: [token: [operator]]
      parameters:
        - $ref: "#/components/parameters/IfMatch"
        - {name: name, in: query, required: true, description: As in the audit log., schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/SignOut"}
        default: {$ref: "#/components/responses/Error"}

  /v1/sign-in:
    get:
      operationId: getSignInOptions
      summary: Show where a person signs in
      security: []
      responses:
        "200":
          description: The options.
          content:
            application/json:
              schema:
                type: object
                required: [oidc]
                properties:
                  oidc:
                    type: [object, "null"]
                    properties:
                      authorization_url:
                        type: [string, "null"]
                        description: >
                          Append redirect_uri, state, nonce and the S256 code_challenge. Null until
                          the provider has answered.
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: signIn
      summary: Exchange the OpenID provider's authorization code for a session
      security: []
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [code, code_verifier, redirect_uri, nonce]
              properties:
                code: {type: string}
                code_verifier: {type: string}
                redirect_uri: {type: string}
                nonce: {type: string}
      responses:
        "200":
          description: A bearer token that every replica accepts.
          content:
            application/json:
              schema:
                type: object
                required: [token, expiry_unix_s]
                properties:
                  token: {type: string}
                  expiry_unix_s: {type: number}
        default: {$ref: "#/components/responses/Error"}

  /v1/version:
    get:
      x-scoped: true
      operationId: getVersion
      summary: Get a version for the If-Match header of one change
      parameters:
        - name: consistency
          in: query
          description: With local, the manager does not read the other nodes first.
          schema: {enum: [quorum, local], default: quorum}
      responses:
        "200":
          description: The version. Every authorized GET also has one in its ETag header.
          content:
            application/json:
              schema:
                type: object
                required: [etag, quorum]
                properties:
                  etag: {type: string}
                  quorum: {type: boolean, description: It follows every confirmed change.}
        default: {$ref: "#/components/responses/Error"}

  /healthz:
    get:
      operationId: getHealth
      summary: Check that the manager's event loop answers
      security: []
      responses:
        "200":
          description: The manager is running.
          content:
            application/json:
              schema: {type: object, required: [status], properties: {status: {const: ok}}}
        default: {$ref: "#/components/responses/Error"}

components:
  securitySchemes:
    token: {type: http, scheme: bearer}

  parameters:
    Id: {name: id, in: path, required: true, schema: {type: string}}
    Destination: {name: destination, in: query, description: Selects what overlaps this address or prefix., schema: {type: string}}
    Since:
      name: since
      in: query
      description: >
        Selects what lasted until this time or later. An RFC 3339 time, by default in UTC; a date;
        Unix seconds; or an age such as 90m, 24h or 7d.
      schema: {type: string}
    Until: {name: until, in: query, description: "Selects what began before this time, written like `since`. A date includes that day.", schema: {type: string}}
    IfMatch:
      name: If-Match
      in: header
      description: >-
        The ETag of an earlier GET, as the version of this change. The request fails with 409 if it
        would replace a later change.
      schema: {type: string}

  requestBodies:
    Capture:
      required: true
      description: A pcap or pcapng file of at most 64 MiB.
      content: {application/octet-stream: {}}

  responses:
    Prefixes:
      description: Prefixes in address order, with the counts of the whole member.
      content:
        application/json:
          schema:
            type: object
            required: [asn, prefixes, next, valid_count, invalid_count, source_counts, rpki, bmp_routers]
            properties:
              asn: {type: integer}
              prefixes:
                type: array
                items:
                  type: object
                  required: [prefix, sources, validated_by, protected]
                  properties:
                    prefix: {type: string}
                    sources: {type: array, items: {type: string}, description: "`roster`, `api` or `bmp/ROUTER`."}
                    validated_by: {enum: [roster, roa, customer_roa, grant, null]}
                    protected: {type: boolean, description: Also through a prefix that contains it.}
              next: {type: [string, "null"]}
              valid_count: {type: integer}
              invalid_count: {type: integer}
              source_counts: {type: object, additionalProperties: {type: integer}}
              not_published:
                type: array
                items: {type: string}
                description: Only after a PATCH, and only if there are any. The prefixes in `withdraw` that the API had not published.
              rpki:
                type: [object, "null"]
                description: Null without a configured cache.
                properties:
                  connected_cache: {type: [string, "null"]}
                  sync_unix_s: {type: [number, "null"], description: Null without unexpired data.}
                  roa_count: {type: integer}
              bmp_routers:
                type: array
                items:
                  type: object
                  properties:
                    address: {type: string}
                    connected: {type: boolean}
    Incident:
      description: The incident. Status 201 means that the alert opened it.
      content: {application/json: {schema: {$ref: "#/components/schemas/Incident"}}}
    SignOut:
      description: The person whose sessions have ended; null for a token that is no session.
      content:
        application/json:
          schema: {type: object, required: [signed_out], properties: {signed_out: {type: [string, "null"]}}}
    Decision:
      description: A majority of the managers and enforcers has stored the decision.
      content:
        application/json:
          schema:
            type: object
            required: [leases, copy_count, applied]
            properties:
              leases: {$ref: "#/components/schemas/Leases"}
              copy_count: {type: integer, description: Managers that have stored its audit record.}
              stored_by_enforcer: {type: boolean, description: The enforcers hold a further copy.}
              applied: {type: boolean, description: False until the data plane has confirmed it.}
    Error:
      description: Status 503 comes with a Retry-After header.
      content:
        application/json:
          schema:
            type: object
            required: [error]
            properties:
              error:
                type: object
                required: [code, message]
                properties:
                  code:
                    enum: [invalid_request, unauthorized, forbidden, not_found, method_not_allowed,
                           request_timeout, conflict, too_large, storage_error, busy, unavailable,
                           unconfirmed]
                  message: {type: string}

  schemas:
    BitRate:
      type: [number, "null"]
      description: >-
        Bits of IP packets per second, or null if a probe does not report them. In an incident
        whose vector was inferred it includes the other vectors, which share the victim's link.

    Vector: {enum: [tcp_syn, tcp_syn_ack, tcp_ack, tcp_rst, udp, dns_response, fragment, icmp, any]}
    Direction: {enum: [in, out], description: Relative to the member that owns the link end.}
    LinkKind: {enum: [member, customer, external, ixp, scrubber]}
    Uint16: {type: integer, minimum: 0, maximum: 65535}
    LastSeen:
      type: [number, "null"]
      description: Only for a disconnected node; null if it has not answered since this manager started.
    History:
      enum: [current, possibly_stale, catching_up]
      description: '"possibly_stale": this replica cannot confirm that it has every change.'

    Alert:
      type: object
      additionalProperties: false
      required: [destination]
      properties:
        destination: {type: string, description: An IPv4 or IPv6 address or prefix.}
        vector: {$ref: "#/components/schemas/Vector", description: By default inferred from samples.}
        source_port: {$ref: "#/components/schemas/Uint16"}
        destination_port: {$ref: "#/components/schemas/Uint16"}
        upper_layer_length: {$ref: "#/components/schemas/Uint16"}
        observed_pps: {type: number, minimum: 0}
        observed_bps: {type: number, minimum: 0}
        tolerated_pps: {type: number, minimum: 0, description: Replaces that of an open incident.}

    Incident:
      type: object
      description: >
        A list omits asn, minor, path, rate_history, sample_headers, capacity_pps,
        never_limit_sources, members, volumes, history, tolerated_automatic and silenced_until_unix_s.
        A closed incident has the rates at its close.
      required: [id, merged_ids, state, destination, vector, vector_pending, opened_unix_s,
                 opened_by, offered_pps, delivered_pps, tolerated_pps, ingress, reentries,
                 boundaries, undecided, limits, unreached]
      properties:
        id: {type: string}
        merged_ids: {type: array, items: {type: string}, description: Aliases of id.}
        state: {enum: [open, closed]}
        volumes: {$ref: "#/components/schemas/Volumes"}
        findings_omitted:
          const: true
          description: In a list, for all but the latest 200 closed incidents. The incident's own routes have them.
        shared: {type: boolean, description: Only for a scoped token. This is its part of a wider incident.}
        may_close: {type: boolean, description: "Only for a scoped token, and not in a list. Its scope allows the close."}
        shared_limits:
          type: array
          description: Only for a scoped token. The limits of a wider prefix that overlap this traffic.
          items:
            type: object
            properties:
              asn: {type: integer}
              link: {type: string}
              direction: {$ref: "#/components/schemas/Direction"}
              placement: {type: string}
              state: {type: string}
        closing:
          type: boolean
          description: A close is withdrawing the limits, but this replica has not stored it yet.
        asn: {type: integer, description: The victim's member.}
        destination: {type: string}
        vector: {$ref: "#/components/schemas/Vector"}
        vectors: {type: array, items: {$ref: "#/components/schemas/Vector"}, description: Of the flood.}
        match: {type: string, description: The destination with all conditions in words.}
        vector_pending: {type: boolean, description: The vector is still to be inferred.}
        source_port: {$ref: "#/components/schemas/Uint16"}
        destination_port: {$ref: "#/components/schemas/Uint16"}
        upper_layer_length: {$ref: "#/components/schemas/Uint16"}
        opened_unix_s: {type: number}
        opened_by: {type: string}
        closed_unix_s: {type: [number, "null"]}
        closed_by: {type: [string, "null"]}
        onset_unix_s: {type: "null", deprecated: true}
        baseline_pps: {type: "null", deprecated: true}
        driver: {type: [string, "null"], description: The replica that drives the incident.}
        observed_pps: {type: [number, "null"], description: From the alert.}
        observed_bps: {type: [number, "null"], description: From the alert.}
        peak_pps: {type: [number, "null"]}
        flooded: {type: boolean, description: "An entry had a flood in the last 10 s, limited or not."}
        offered_pps: {type: number, description: Before the limits.}
        delivered_pps: {type: number, description: At the victim.}
        offered_bps: {$ref: "#/components/schemas/BitRate"}
        delivered_bps: {$ref: "#/components/schemas/BitRate"}
        offered_unknown: {type: boolean, description: "A probe is silent, so offered_pps is too low."}
        delivered_unknown: {type: boolean, description: No probe measures delivered_pps.}
        tolerated_pps: {type: number}
        usual_handshakes_per_s:
          type: [number, "null"]
          description: TCP handshakes that the destination completed before the incident.
        handshakes_per_s: {type: [number, "null"], description: The same now; null if not visible.}
        round_count: {type: integer}
        used_sample_count: {type: integer}
        unused_sample_count: {type: integer}
        ingress: {$ref: "#/components/schemas/Entries"}
        reentries: {$ref: "#/components/schemas/Entries"}
        boundaries: {$ref: "#/components/schemas/Entries"}
        minor: {$ref: "#/components/schemas/Entries"}
        undecided: {$ref: "#/components/schemas/Entries"}
        limits: {$ref: "#/components/schemas/Leases"}
        overrides: {type: array, items: {$ref: "#/components/schemas/Override"}}
        mode: {enum: [automatic, manual, observe]}
        verdict_policy: {enum: [strict, gated]}
        proposals: {$ref: "#/components/schemas/Proposals"}
        reflections: {$ref: "#/components/schemas/Reflections"}
        capacity_fraction:
          type: [number, "null"]
          description: The victim's traffic divided by its capacity, if that is known.
        redirect:
          type: [object, "null"]
          description: The lease that diverts the destination to a scrubber, with a lease's fields.
          required: [id, link, state, ineffective, offered_pps, offered_bps, capacity_pps, capacity_bps]
          additionalProperties: true
          properties:
            ineffective: {type: boolean, description: The flood has reached the victim despite it.}
            offered_pps: {type: number, description: Before the limits.}
            offered_bps: {type: number, description: With the Ethernet framing.}
            capacity_pps: {type: [number, "null"], description: This incident's part.}
            capacity_bps: {type: [number, "null"]}
        overload:
          type: [object, "null"]
          description: From a capacity_fraction of 0.95.
          required: [cause, explanation]
          properties:
            cause:
              enum: [untraced, unenforced_limit, operator_choice, inseparable_flood,
                     no_flood_verdict, possible_crowd]
            explanation: {type: string}
        capacity_pps: {type: [number, "null"]}
        capacity_bps: {type: [number, "null"]}
        never_limit_sources: {type: array, items: {type: string}}
        sample_headers: {$ref: "#/components/schemas/SampleHeaders"}
        unreached: {$ref: "#/components/schemas/Unreached"}
        path: {type: array, items: {$ref: "#/components/schemas/Link"}}
        members: {type: array, items: {$ref: "#/components/schemas/Member"}}
        rate_history:
          type: array
          items:
            type: object
            required: [unix_s, offered_pps, delivered_pps]
            properties:
              unix_s: {type: number}
              offered_pps: {type: number}
              delivered_pps: {type: number}
              offered_bps: {$ref: "#/components/schemas/BitRate"}
              delivered_bps: {$ref: "#/components/schemas/BitRate"}
              offered_unknown: {type: boolean, description: The rate is only a lower bound.}
              delivered_unknown: {type: boolean}
        history: {$ref: "#/components/schemas/History"}
        new: {type: boolean, description: "After a change, whether it opened the incident."}
        copy_count:
          type: integer
          description: After a change, the replicas that hold it. 0 if an alert timed out at the disk.
        confirmed:
          type: boolean
          description: >-
            After a change, whether a majority of the managers and enforcers hold it. Only an alert
            succeeds without.
        tolerated_automatic: {type: boolean, description: No operator or alert has set tolerated_pps.}
        silenced_until_unix_s: {type: number, description: The end of the close's silence_s.}

    Peers:
      type: array
      description: The IXP peers that flood or are limited, or the configured peer of another edge link.
      items:
        type: object
        properties:
          asn: {type: integer}
          description: {type: string}
          mac: {type: string, description: Only for an IXP peer without an ASN.}
          share: {type: number, description: Only in an entry. Of the flood on its link; 0 if that has left the peer.}

    Entries:
      type: array
      description: Sorted by decreasing share.
      items:
        type: object
        required: [asn, link, direction, share, match_count, false_match_bound, offered_pps,
                   verdict, reason, explanation]
        properties:
          asn: {type: integer}
          link: {type: string}
          direction:
            $ref: "#/components/schemas/Direction"
            description: '"out" for an ingress on an unprobed link; link is then the outbound one.'
          share: {type: number, description: Of all traced traffic before the limits.}
          evidence_grade: {enum: [digest, sampled, flow], description: See flows.md.}
          match_count: {type: integer}
          false_match_bound: {type: number}
          offered_pps: {type: number}
          offered_bps: {$ref: "#/components/schemas/BitRate"}
          offered_unknown: {type: boolean, description: "The link's probe does not answer."}
          verdict: {enum: [flood, legitimate, undecided]}
          reason:
            enum: [handshakes_incomplete, signature_matched, above_ceiling, limit_exceeded,
                   handshakes_complete, within_ceiling, outside_signature, negligible_share,
                   too_few_labels, no_ceiling, within_budget, possible_crowd, suspect,
                   unspecified]
            description: '"unspecified" in incidents that were closed before release 0.4.0.'
          explanation: {type: string, description: The reason in words.}
          limit_state:
            enum: [no_flood, scrubbed, limited, passed, lifted, ineffective, unlimited, null]
            description: Null in a closed incident.
          judged_pps: {type: [number, "null"], description: The rate on which the verdict rests.}
          ceiling_pps: {type: [number, "null"]}
          suspect_count: {type: integer, description: Of the matched samples.}
          normal_count: {type: integer}
          baseline_pps: {type: "null", deprecated: true}
          peers: {$ref: "#/components/schemas/Peers"}
          boundary_asn: {type: integer, description: The member behind a boundary.}
          contact: {type: string, description: Of boundary_asn.}

    Proposals:
      type: array
      description: Rules that an override with the mode "ordered" for their link would order.
      items:
        type: object
        required: [asn, link, direction, destination, vector, match, rate_pps, reason, command]
        properties:
          asn: {type: integer}
          link: {type: string}
          direction: {$ref: "#/components/schemas/Direction"}
          destination: {type: string}
          vector: {$ref: "#/components/schemas/Vector"}
          source_port: {$ref: "#/components/schemas/Uint16"}
          destination_port: {$ref: "#/components/schemas/Uint16"}
          upper_layer_length: {$ref: "#/components/schemas/Uint16"}
          pattern: {$ref: "#/components/schemas/Pattern"}
          match: {type: string}
          placement: {enum: [ingress, reentry, fallback, redirect]}
          rate_pps: {type: number}
          classes: {type: object, description: As in a lease.}
          matched_pps: {type: number}
          legitimate_loss_fraction: {type: number}
          reason: {enum: [within_budget, possible_crowd, suspect, harmful, manual_mode, observe_mode]}
          explanation: {type: string}
          command: {type: [string, "null"], description: Null in observe mode.}

    Reflections:
      type: array
      description: The requests of each reflected service. A list omits path and sample_headers.
      items:
        type: object
        required: [port, service, source, explanation, entries, unreached]
        properties:
          port: {$ref: "#/components/schemas/Uint16"}
          service: {type: [string, "null"]}
          source: {type: string}
          explanation: {type: string}
          reflector_count: {type: integer, description: Among the sampled replies.}
          round_count: {type: integer}
          entries: {$ref: "#/components/schemas/RequestEntries"}
          unreached: {$ref: "#/components/schemas/Unreached"}
          path: {type: array, items: {$ref: "#/components/schemas/Link"}}
          sample_headers: {$ref: "#/components/schemas/SampleHeaders"}

    RequestEntries:
      type: array
      description: An incident's entries have the fields from match to command, and a source trace's those after them.
      items:
        type: object
        required: [asn, link, direction, origin, match_count, false_match_bound, offered_pps]
        properties:
          asn: {type: integer}
          link: {type: string}
          direction: {$ref: "#/components/schemas/Direction"}
          origin: {enum: [customer, outside, unprobed, boundary]}
          boundary_asn: {type: integer}
          peers: {$ref: "#/components/schemas/Peers"}
          match_count: {type: integer}
          false_match_bound: {type: number}
          offered_pps: {type: number}
          match: {type: [string, "null"], description: The rule in words.}
          peak_pps: {type: number}
          forgery_proven: {type: boolean}
          risk:
            enum: [shared_link, other_requests, coverage_gap, unseen_queries, unprobed_exit,
                   multihomed, sent_by_member, unknown, null]
            description: Why the rule could drop the victim's own queries, and so needs approval.
          explanation: {type: string}
          state: {enum: [limited, unlimited, proposed, lifted, ended]}
          limit: {anyOf: [{$ref: "#/components/schemas/Leases/items"}, {type: "null"}]}
          command: {type: [string, "null"], description: Orders a proposed rule.}
          unsent_count: {type: integer, description: Samples that this member's digests lack.}
          sent_count: {type: integer}
          unknown_count: {type: integer}
          sample_headers: {$ref: "#/components/schemas/SampleHeaders"}

    Leases:
      type: array
      items:
        type: object
        required: [id, requester_asn, incident_id, link, direction, destination, vector, placement,
                   state, rate_pps, expires_in_s]
        properties:
          id: {type: string}
          forged_source: {type: string, description: Only for a reflection's requests. The destination is then a /0.}
          forgery_proven: {type: boolean, description: The requester's digests lack those requests.}
          asn: {type: integer, description: The hosting member. Only in an incident's limits.}
          requester_asn: {type: integer}
          incident_id: {type: string}
          link: {type: string}
          direction: {$ref: "#/components/schemas/Direction"}
          destination: {type: [string, "null"]}
          vector: {type: [string, "null"]}
          source_port: {$ref: "#/components/schemas/Uint16"}
          destination_port: {$ref: "#/components/schemas/Uint16"}
          upper_layer_length: {$ref: "#/components/schemas/Uint16"}
          pattern: {$ref: "#/components/schemas/Pattern"}
          match: {type: [string, "null"], description: The destination with all conditions in words.}
          classes:
            type: object
            description: Allowances for SYNs of probable clients, besides rate_pps; 0 is off.
            required: [verified_pps, retransmitted_pps]
            properties:
              verified_pps: {type: number}
              retransmitted_pps: {type: number}
          placement: {enum: [ingress, reentry, fallback, redirect]}
          state:
            enum: [pending, active, announced, awaiting_approval, dry_run, refused, revoked,
                   withdrawn, expired]
          rate_pps: {type: number}
          rate_bps: {type: number, description: A second limit on the bits of the IP packets.}
          expires_in_s: {type: number}
          match_count: {type: integer, description: The hosting member's own count.}
          required_match_count: {type: integer}
          revocation_id: {type: integer, description: The revocation that an approval would lift.}
          false_match_bound: {type: number}
          refusal: {type: string}
          detail: {type: string}
          dropped_packet_count: {type: integer, description: A lower bound over all of the lease's rules.}
          would_drop_packet_count: {type: integer, description: For a dry run whose back end can count.}
          peers: {$ref: "#/components/schemas/Peers"}
          covers_whole_port: {const: true, description: The rule limits every peer of an IXP port.}
          other_affected_links: {type: array, items: {type: string}}
          matched_pps:
            type: [number, "null"]
            description: Traffic that matches, before the limit. Only in an incident's limits.
          legitimate_loss_fraction:
            type: [number, "null"]
            description: Estimated, of the link's legitimate traffic. Only in an incident's limits.
          harmful: {type: boolean, description: The limit is in force and that loss exceeds 5%.}
          requested_unix_s: {type: number, description: Only in a report.}
          ended_unix_s: {type: number, description: Only in a report.}
          sample_headers: {$ref: "#/components/schemas/SampleHeaders"}

    Override:
      type: object
      required: [asn, link, mode]
      properties:
        asn: {type: integer}
        link: {type: string}
        direction: {$ref: "#/components/schemas/Direction", default: in}
        mode: {enum: [ordered, pinned, lifted, automatic]}
        rate_pps: {type: [number, "null"], description: Greater than 0. For ordered and pinned; by default computed.}
        rate_bps: {type: [number, "null"], description: The same in bits of IP packets. With both the lower one applies.}
        requests: {type: boolean, default: false, description: Applies to a reflection's requests on the link. Excludes rate_bps.}

    SampleHeaders:
      type: array
      items:
        type: object
        required: [source, destination, protocol, upper_layer_length]
        properties:
          source: {type: string}
          destination: {type: string}
          protocol: {type: integer}
          upper_layer_length: {type: integer}
          source_port: {type: integer}
          destination_port: {type: integer}
          tcp_flags: {type: integer}
          tcp_window: {type: integer}

    Pattern:
      type: object
      description: The flood's signature. A packet matches if it meets every condition.
      properties:
        sources: {type: array, items: {type: string}}
        excluded_sources: {type: array, items: {type: string}}
        protocol: {type: integer}
        upper_layer_lengths: {$ref: "#/components/schemas/Range"}
        tcp_flags: {type: integer}
        tcp_window: {type: integer}
        ttls: {$ref: "#/components/schemas/Range"}
        source_ports: {type: array, items: {$ref: "#/components/schemas/Range"}}
        destination_ports: {type: array, items: {$ref: "#/components/schemas/Range"}}
        excluded_protocols: {type: array, items: {type: integer}}
        is_fragment: {type: boolean}

    Range:
      type: object
      required: [min, max]
      properties:
        min: {type: integer}
        max: {type: integer}

    Link:
      type: object
      description: One direction of one link end.
      required: [asn, link, direction]
      properties:
        asn: {type: integer}
        link: {type: string}
        direction: {$ref: "#/components/schemas/Direction"}
        kind: {$ref: "#/components/schemas/LinkKind"}
        peer_asn: {type: integer}
        match_count: {type: integer}
        expected_false_matches: {type: number, description: In a trace. The mean match_count of a link that carried none of the packets.}
        false_match_bound: {type: number}
        offered_pps: {type: number}

    Unreached:
      type: array
      description: Every member without a verified answer that is free of gaps.
      items:
        type: object
        required: [asn, reason, partial]
        properties:
          asn: {type: integer}
          reason:
            enum: [timeout, unreachable, busy, refused, invalid_answer, not_in_roster, probe_down,
                   coverage_gap, delayed, expired, not_asked, pending]
          partial: {type: boolean, description: The member answered and its matches count.}
          detail: {type: string}
          retry_after_s: {type: number}
          gaps:
            type: array
            items:
              type: object
              required: [link, direction, reason, start_unix_s, end_unix_s, lost_fraction]
              properties:
                link: {type: string}
                direction: {$ref: "#/components/schemas/Direction"}
                reason: {type: string}
                start_unix_s: {type: number}
                end_unix_s: {type: number}
                lost_fraction: {type: number}

    Trace:
      type: object
      required: [complete, unreached, packets, skipped, links]
      properties:
        complete: {type: boolean, description: True if unreached is empty.}
        unreached: {$ref: "#/components/schemas/Unreached"}
        links: {type: array, items: {$ref: "#/components/schemas/Link"}}
        searched_link_count: {type: integer, description: The links on which a false match was possible.}
        hint: {type: string}
        timestamps_ignored:
          type: boolean
          description: The capture's clock was wrong, so the whole retention window was searched.
        capture_truncated: {type: boolean, description: The file ends inside a record.}
        packets:
          type: array
          items:
            type: object
            required: [index, matches, unknown]
            properties:
              index: {type: integer}
              matches: {type: array, items: {$ref: "#/components/schemas/Link"}}
              unknown: {type: array, items: {type: integer}, description: May have carried it.}
              expired: {type: boolean}
              may_be_merged: {type: boolean, description: An offload may have joined several packets.}
        skipped:
          type: array
          items:
            type: object
            required: [index, reason]
            properties:
              index: {type: integer}
              reason: {type: string}

    Member:
      type: object
      required: [asn, name, contact]
      properties:
        asn: {type: integer}
        name: {type: string}
        contact: {type: string}

    Probe:
      type: object
      required: [link, kind, connected, recording, sealed_through_unix_s, clock_offset_ms]
      properties:
        link: {type: string}
        kind: {$ref: "#/components/schemas/LinkKind"}
        peer_asn: {type: integer}
        has_enforcer: {type: boolean, description: False if the link cannot be limited.}
        connected: {type: boolean}
        probes: {type: array, items: {type: string}, description: The names in the link's `probes` setting.}
        disconnected_probes: {type: array, items: {type: string}}
        recording: {type: boolean}
        last_seen_unix_s: {$ref: "#/components/schemas/LastSeen"}
        consequence: {type: string, description: Of the disconnection.}
        sealed_through_unix_s:
          type: number
          description: Digests are durable up to this time on the manager's clock; 0 for none.
        clock_offset_ms: {type: number}
        round_trip_ms: {type: number}
        coverage_fraction: {type: number, description: Of the retention window.}
        errors: {type: array, items: {type: string}, description: Host settings that will cause gaps.}
        warnings: {type: array, items: {type: string}, description: Causes of recent gaps.}
        inbound_pps: {type: number}
        outbound_pps: {type: number}
        inbound_bps: {$ref: "#/components/schemas/BitRate"}
        outbound_bps: {$ref: "#/components/schemas/BitRate"}

    PeerManager:
      type: object
      required: [name, connected]
      properties:
        name: {type: string, description: A replica's name or a neighbor's member name.}
        asn: {type: integer}
        contact: {type: string}
        manager: {type: string, description: The name of a neighbor's manager.}
        roster_version: {type: integer, description: The installed one; for commit 3ceab89 the newest that it knows.}
        release: {type: [string, "null"], description: Null for commit 3ceab89.}
        last_seen_unix_s: {$ref: "#/components/schemas/LastSeen"}
        consequence: {type: string, description: Of the disconnection.}
        connected: {type: boolean}
        round_trip_ms: {type: number}
        clock_offset_ms: {type: number}

    Status:
      type: object
      required: [asn, name, ready, history, roster_version, probes, enforcers, replicas, neighbors]
      properties:
        asn: {type: integer}
        name: {type: string}
        member_name: {type: string}
        version: {type: string}
        unix_s: {type: number}
        ready: {type: boolean, description: "No errors, every node below is connected, history is current and has_quorum holds."}
        has_quorum: {type: boolean, description: A majority of the managers and enforcers can confirm a change.}
        errors: {type: array, items: {type: string}, description: Why this replica accepts no change.}
        history: {$ref: "#/components/schemas/History"}
        roster_version: {type: integer}
        member_count: {type: integer}
        prefixes: {type: array, items: {type: string}}
        warnings: {type: array, items: {type: string}, description: Input refused in the last 10 minutes.}
        prefix_settings:
          type: array
          items:
            type: object
            required: [prefix, capacity_pps, never_limit_sources]
            properties:
              prefix: {type: string}
              capacity_pps: {type: [number, "null"]}
              capacity_bps: {type: [number, "null"]}
              never_limit_sources: {type: array, items: {type: string}}
        token:
          type: object
          properties:
            name: {type: string}
            role: {enum: [operator, read_only]}
        probes: {type: array, items: {$ref: "#/components/schemas/Probe"}}
        sampled_links:
          type: array
          items:
            type: object
            required: [link, kind, receiving]
            properties:
              link: {type: string}
              kind: {type: string}
              has_enforcer: {type: boolean}
              receiving: {type: boolean, description: False while its exporter is silent.}
        has_unprobed_edge_links: {type: boolean, description: Floods from such links are limited outbound.}
        replicas: {type: array, items: {$ref: "#/components/schemas/PeerManager"}}
        neighbors: {type: array, items: {$ref: "#/components/schemas/PeerManager"}}
        enforcers:
          type: array
          items:
            type: object
            required: [name, connected]
            properties:
              name: {type: string}
              connected: {type: boolean}
              data_plane_ready: {type: boolean}
              last_seen_unix_s: {$ref: "#/components/schemas/LastSeen"}
              consequence: {type: string, description: Of the disconnection.}
              warnings: {type: array, items: {type: string}}
              router_wide: {type: boolean}
              rule_count: {type: integer}
              max_rule_count: {type: integer}

    Volumes:
      type: [object, "null"]
      description: >
        The integrals of the offered and delivered rates since the first round; bytes are those of
        the IP packets. Null before that, and in the response to a change.
      required: [offered_packets, delivered_packets, offered_bytes, delivered_bytes, dropped_packets, measured_s, lower_bound]
      properties:
        offered_packets: {type: number}
        delivered_packets: {type: number}
        offered_bytes: {type: number}
        delivered_bytes: {type: number}
        dropped_packets: {type: [integer, "null"], description: The sum of the rules' counters.}
        measured_s: {type: number}
        lower_bound: {type: boolean, description: "A rate was unknown, some time was not measured, or the incident has several destinations."}
    Note:
      type: object
      required: [id, unix_s, actor, text, public]
      properties:
        id: {type: string}
        unix_s: {type: number}
        actor: {type: string}
        text: {type: string}
        public: {type: boolean, description: Scoped tokens may read it.}
    Timeline:
      type: object
      required: [incident_id, events, truncated, volumes]
      properties:
        incident_id: {type: string}
        truncated: {type: boolean, description: Some events are omitted to bound the size.}
        volumes: {$ref: "#/components/schemas/Volumes"}
        history: {$ref: "#/components/schemas/History"}
        events:
          type: array
          description: Oldest first.
          items:
            type: object
            required: [unix_s, event, text]
            properties:
              unix_s: {type: number}
              event:
                enum: [incident_opened, alert_merged, alerts_aggregated, alert_repeated, flood_detected,
                       flood_ended, entry_named, limit_placed, limit_awaiting_approval, limit_dry_run,
                       limit_refused, limit_revoked, limit_ended, tolerated_rate_set,
                       link_override_set, note, incident_closed, detector_silenced]
              text: {type: string, description: "A readable description, or the note."}
              actor: {type: string}
              incident_id: {type: string, description: Of an alert.}
              destination: {type: string}
              asn: {type: integer}
              link: {type: string}
              direction: {$ref: "#/components/schemas/Direction"}
              lease_id: {type: string}
              count: {type: integer, description: Of the logged repeats of an alert.}
              public: {type: boolean, description: Of a note.}
    AuditRecord:
      type: object
      required: [unix_s, actor, action]
      properties:
        unix_s: {type: number}
        actor: {type: string, description: "A token's name, a member or a component."}
        action: {type: string}
        incident_id: {type: string}
        destination: {type: string}
        vector: {$ref: "#/components/schemas/Vector"}
        match: {type: string}
        source_port: {$ref: "#/components/schemas/Uint16"}
        destination_port: {$ref: "#/components/schemas/Uint16"}
        upper_layer_length: {$ref: "#/components/schemas/Uint16"}
        observed_pps: {type: number}
        observed_bps: {type: number}
        tolerated_pps: {type: number}
        tolerated_automatic: {const: true, description: The rate was returned to automatic.}
        baseline_pps: {type: number}
        peak_pps: {type: number}
        override: {$ref: "#/components/schemas/Override"}
        text: {type: string, description: Of a note.}
        changes:
          type: array
          description: Of a change to the settings, the roster or the keys. Null stands for an absent value.
          items:
            type: object
            required: [name, old_value, new_value]
            properties:
              name: {type: string}
              old_value: {type: [string, "null"]}
              new_value: {type: [string, "null"]}
        leases: {$ref: "#/components/schemas/Leases"}
