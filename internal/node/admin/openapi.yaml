openapi: 3.0.3
info:
  title: liverelay admin API
  version: "1"
  description: >-
    Every relay and gateway with admin.token_file serves this API on admin.listen, and answers for
    its whole region. Revocations reach all regions. Request bodies are limited to 16 KiB.
servers:
  - url: http://127.0.0.1:7822
security:
  - adminToken: []
paths:
  /v1/regions:
    get:
      operationId: listRegions
      summary: List the configured regions, starting with this node's.
      responses:
        "200":
          description: The names.
          content: {application/json: {schema: {$ref: "#/components/schemas/RegionList"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/regions/{name}:
    get:
      operationId: getOverview
      summary: Describe the nodes and shows of any region.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: show, in: query, description: The show whose feeds to include., schema: {type: string}}
      responses:
        "200":
          description: The overview.
          content: {application/json: {schema: {$ref: "#/components/schemas/Overview"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes:
    get:
      operationId: listNodes
      summary: List the region's relays, gateways and store replicas.
      responses:
        "200":
          description: The nodes that answered.
          content: {application/json: {schema: {$ref: "#/components/schemas/NodeList"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{name}/drain:
    post:
      operationId: drainNode
      summary: Start to drain a relay or a gateway.
      description: The process keeps running, and admits nothing until it is restarted.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        "204": {description: The drain has started.}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{name}/feeds:
    get:
      operationId: listFeeds
      summary: List the feeds of one relay.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: The feeds.
          content: {application/json: {schema: {$ref: "#/components/schemas/FeedList"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/shows:
    get:
      operationId: listShows
      summary: List the shows that have a feed in the region, or every region's shows with their states and counts.
      parameters:
        - {name: scope, in: query, schema: {type: string, enum: [region, global], default: region}}
        - {name: after, in: query, description: The previous page's next., schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 50000, default: 1000}}
      responses:
        "200":
          description: One page, sorted by name. It is a GlobalShowList with scope=global.
          content:
            application/json:
              schema: {anyOf: [{$ref: "#/components/schemas/ShowList"}, {$ref: "#/components/schemas/GlobalShowList"}]}
        default: {$ref: "#/components/responses/Error"}
  /v1/shows/{show}:
    get:
      operationId: getShow
      summary: Describe a show and its tree in the region.
      parameters:
        - $ref: "#/components/parameters/Show"
      responses:
        "200":
          description: The show.
          content: {application/json: {schema: {$ref: "#/components/schemas/ShowDetail"}}}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: patchSettings
      summary: Change a show's settings, also before it starts. They outrank the claims of its publisher's token.
      parameters:
        - $ref: "#/components/parameters/Show"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Settings"}}}
      responses:
        "200":
          description: All settings of the show.
          content: {application/json: {schema: {$ref: "#/components/schemas/Settings"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/shows/{show}/end:
    post:
      operationId: endShow
      summary: End a show in all regions.
      description: >-
        Revokes, for at least 30 days, every publisher and viewer token of the show that was issued up to the
        current second or has no iat claim. Later tokens can use the name again.
      parameters:
        - $ref: "#/components/parameters/Show"
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/End"}}}
      responses:
        "204": {$ref: "#/components/responses/Stored"}
        default: {$ref: "#/components/responses/Error"}
  /v1/shows/{show}/guests/{guest}:
    delete:
      operationId: removeGuest
      summary: Remove a guest in all regions.
      description: >-
        Revokes every token for the guest's name that was issued up to the current second, also if it has not connected.
        A name whose latest publisher had another parent or none gives 404.
      parameters:
        - $ref: "#/components/parameters/Show"
        - {name: guest, in: path, required: true, schema: {type: string}}
      responses:
        "204": {$ref: "#/components/responses/Stored"}
        default: {$ref: "#/components/responses/Error"}
  /v1/shows/{show}/thumbnail.jpg:
    get:
      operationId: getThumbnail
      summary: Return a recent picture of a live show, from the region's egress servers.
      parameters:
        - $ref: "#/components/parameters/Show"
        - {name: width, in: query, schema: {type: integer, minimum: 16, maximum: 4096}}
      responses:
        "200":
          description: The picture, which is never enlarged.
          content: {image/jpeg: {schema: {type: string, format: binary}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/shows/{show}/recordings:
    get:
      operationId: listRecordings
      summary: List a show's recordings, oldest first.
      parameters:
        - $ref: "#/components/parameters/Show"
      responses:
        "200":
          description: The recordings in the storage of the region's egress servers.
          content:
            application/json:
              schema:
                type: object
                required: [recordings]
                properties:
                  recordings:
                    type: array
                    items:
                      type: object
                      required: [id, state, start_time, end_time]
                      properties:
                        id: {type: string}
                        state: {type: string, enum: [recording, ready]}
                        start_time: {type: string, format: date-time}
                        end_time: {type: string, format: date-time}
                        parent: {type: string, description: The show of which this one was a guest.}
        default: {$ref: "#/components/responses/Error"}
  /v1/shows/{show}/recordings/{id}:
    delete:
      operationId: deleteRecording
      summary: Delete a recording. One that is not ready gives 409.
      parameters:
        - $ref: "#/components/parameters/Show"
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        "204": {description: The recording's media is removed from the storage.}
        default: {$ref: "#/components/responses/Error"}
  /v1/shows/{show}/audience:
    get:
      operationId: getAudience
      summary: Return a show's state and its viewer count in all regions.
      parameters:
        - $ref: "#/components/parameters/Show"
      responses:
        "200":
          description: The audience, including the viewers who wait for the host.
          content: {application/json: {schema: {$ref: "#/components/schemas/Audience"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/shows/{show}/cues:
    post:
      operationId: createCue
      summary: Make every player of a show fire a cue at the next video frame.
      parameters:
        - $ref: "#/components/parameters/Show"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Cue"}}}
      responses:
        "204": {$ref: "#/components/responses/CueConfirmed"}
        "202": {$ref: "#/components/responses/CueStored"}
        default: {$ref: "#/components/responses/Error"}
  /v1/shows/{show}/cues/{key}:
    delete:
      operationId: deleteCue
      summary: Remove the cue with a key, if there is one, so that no later viewer fires it.
      parameters:
        - $ref: "#/components/parameters/Show"
        - {name: key, in: path, required: true, schema: {type: string}}
      responses:
        "204": {$ref: "#/components/responses/CueConfirmed"}
        "202": {$ref: "#/components/responses/CueStored"}
        default: {$ref: "#/components/responses/Error"}
  /v1/sessions:
    get:
      operationId: listSessions
      summary: List the region's sessions. Open ones are listed oldest first, and the other states newest first.
      parameters:
        - {name: show, in: query, schema: {type: string}}
        - {name: subject, in: query, description: The token's sub claim., schema: {type: string}}
        - name: state
          in: query
          description: Each relay keeps a bounded history of its viewers' ended sessions.
          schema: {type: string, enum: [open, ended, all], default: open}
        - {name: node, in: query, description: A relay's name., schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 0, maximum: 1000, default: 100}}
      responses:
        "200":
          description: The sessions that match every filter.
          content: {application/json: {schema: {$ref: "#/components/schemas/SessionList"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/sessions/{id}:
    delete:
      operationId: revokeSession
      summary: Revoke the token of a session for at least 30 days, which ends every session of that token.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        "204": {$ref: "#/components/responses/Stored"}
        default: {$ref: "#/components/responses/Error"}
  /v1/revocations:
    post:
      operationId: createRevocation
      summary: Revoke a token or a subject. Its sessions end, and its joins and resumes are refused.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Revocation"}}}
      responses:
        "204": {$ref: "#/components/responses/Stored"}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    adminToken: {type: http, scheme: bearer, description: "The content of admin.token_file. That of admin.backend_token_file allows all but a drain, and that of admin.read_token_file only GET."}
  parameters:
    Show: {name: show, in: path, required: true, schema: {type: string, maxLength: 64}}
  responses:
    CueConfirmed:
      description: A majority of the voters has stored the change, and the show's origin has it if there is one.
    CueStored:
      description: A majority of the voters has stored the change. The origin in the named region gets it once it can.
      content: {application/json: {schema: {$ref: "#/components/schemas/CueReceipt"}}}
    Stored:
      description: The revocation is durable on two of the region's store replicas.
    Error:
      description: >-
        400 for an invalid request, 401 for a wrong token, 403 for a change that the token does not allow,
        404 for an unknown name, 409 for a cue ID in use or a session without a token, and 429 beyond a limit. Such a
        request has changed nothing. 503 means that a required node did not answer: a change may still take effect.
        Every request can be repeated.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
  schemas:
    Error:
      type: object
      properties:
        message: {type: string}
    Unreachable:
      description: The nodes that did not answer within 3 s, or 1 s for a count. The result lacks their data.
      type: array
      items: {$ref: "#/components/schemas/NodeFailure"}
    NodeFailure:
      type: object
      properties:
        node: {type: string}
        message: {type: string}
        is_reporter_cut_off: {type: boolean, description: The node that reports this is cut off from most of its region.}
    Audience:
      type: object
      properties:
        state: {$ref: "#/components/schemas/State"}
        viewer_count: {type: integer}
        is_complete: {type: boolean, description: False if a relay or a region did not answer.}
        unreachable: {$ref: "#/components/schemas/Unreachable"}
        settings: {$ref: "#/components/schemas/Settings"}
        regions: {type: object, additionalProperties: {$ref: "#/components/schemas/RegionAudience"}}
        guests: {$ref: "#/components/schemas/Guests"}
    Guests:
      type: array
      description: The guests that are on, oldest first. Absent if there is none.
      items: {$ref: "#/components/schemas/Guest"}
    Guest:
      type: object
      properties:
        show: {type: string}
        subject: {type: string}
    State: {type: string, enum: [not_started, live, host_reconnecting, ended, unknown]}
    Settings:
      type: object
      properties:
        presentation_delay_ms: {type: integer, description: "0, or 300 to 2000: the time from a frame's capture until every viewer shows it."}
        record: {type: boolean}
    End:
      type: object
      properties:
        reason: {type: string, maxLength: 200, description: One line of at most 200 bytes for the publisher and the webhook.}
    GlobalShowList:
      type: object
      properties:
        shows: {type: array, items: {$ref: "#/components/schemas/GlobalShow"}}
        next: {type: string, description: Absent on the last page.}
        is_complete: {type: boolean, description: "False if a relay, a region or the registry did not answer."}
        unreachable: {$ref: "#/components/schemas/Unreachable"}
    GlobalShow:
      type: object
      properties:
        show: {type: string}
        state: {$ref: "#/components/schemas/State"}
        viewer_count: {type: integer}
        guests: {$ref: "#/components/schemas/Guests"}
    RegionAudience:
      type: object
      properties:
        viewer_count: {type: integer}
        is_complete: {type: boolean}
        unreachable: {$ref: "#/components/schemas/Unreachable"}
    CueReceipt:
      type: object
      properties:
        unconfirmed_regions:
          type: array
          items: {type: object, properties: {region: {type: string}, message: {type: string}}}
    Cue:
      type: object
      required: [id]
      properties:
        id: {type: string, pattern: '^[\w.:-]{1,64}$', description: A player fires each ID once.}
        key: {type: string, pattern: '^\w[\w.:-]{0,63}$', description: The cue replaces the show's earlier one with this key.}
        data: {description: Any JSON value of at most 512 bytes.}
        ttl_seconds: {type: integer, minimum: 1, maximum: 43200, default: 600}
    RegionList:
      type: object
      properties:
        regions: {type: array, items: {type: string}}
    Overview:
      type: object
      properties:
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
        unreachable: {$ref: "#/components/schemas/Unreachable"}
        shows: {type: array, description: The 100 with the most viewers and the requested one., items: {$ref: "#/components/schemas/Show"}}
        live_show_count: {type: integer, description: Live shows with viewers or their origin in the region.}
        feeds: {type: array, items: {$ref: "#/components/schemas/Feed"}}
        down:
          type: array
          description: Relays and gateways that vanished without draining in the last hour, and have not returned.
          items: {type: object, properties: {name: {type: string}, role: {type: string}, time: {type: string, format: date-time}}}
    NodeList:
      type: object
      properties:
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
        unreachable: {$ref: "#/components/schemas/Unreachable"}
    Node:
      type: object
      properties:
        name: {type: string}
        role: {type: string, enum: [gateway, relay, store, egress]}
        region: {type: string}
        zone: {type: string}
        version: {type: string}
        time: {type: string, format: date-time, description: The node's wall clock.}
        ready: {type: boolean}
        not_ready_reason: {type: string}
        key_revision: {type: integer}
        voters: {type: array, items: {type: string}, description: "The node's `shows.voters`, each as region/index."}
        has_registry: {type: boolean, description: The node has a stream to the registry's leader.}
        voter:
          type: object
          description: On a store that votes in the registry.
          properties:
            name: {type: string}
            state: {type: string, enum: [loading, surveying, catching_up, follower, leader, stopped]}
            problem: {type: string, description: "Why it has stopped, or what it waits for."}
            is_current: {type: boolean, description: It has applied all that was confirmed before its start.}
            leader: {type: string}
            voters: {type: array, items: {type: string}}
            unreachable_voters: {type: array, items: {type: string}}
            commit_index: {type: integer, format: int64}
            applied_index: {type: integer, format: int64}
            leader_change_count: {type: integer, format: int64}
            snapshot_count: {type: integer, format: int64}
            snapshot_bytes: {type: integer, format: int64}
            pending_bytes: {type: integer}
        viewer_count: {type: integer}
        capacity: {type: integer}
        origin_only: {type: boolean, description: The relay takes hosts and no viewers.}
        availability:
          type: object
          description: On a relay, whom it serves and why.
          properties:
            state: {type: string, enum: [open, resumes_only, closed, evacuating]}
            reason: {type: string, description: "none, cpu, uplink, slots, draining, isolated, origin_only or access_unknown."}
            spare_capacity: {type: integer, description: Further viewers that the relay invites.}
        join_count: {type: integer, format: int64, description: Viewers admitted by a full handshake since the process started.}
        resume_count: {type: integer, format: int64, description: Tickets redeemed since the process started.}
        playback:
          type: object
          description: On a relay, what SDK viewers have reported since the process started.
          properties:
            watch_seconds: {type: number}
            freeze_seconds: {type: number}
            delay_seconds: {type: number, description: The sum of the reported times from capture to the screen.}
            delay_count: {type: integer, format: int64}
            first_frame_count: {type: integer, format: int64}
            first_frame_buckets:
              type: array
              description: A cumulative histogram.
              items: {type: object, properties: {max_seconds: {type: number}, count: {type: integer, format: int64}}}
    ShowList:
      type: object
      properties:
        shows: {type: array, items: {$ref: "#/components/schemas/Show"}}
        next: {type: string, description: Absent on the last page.}
        unreachable: {$ref: "#/components/schemas/Unreachable"}
    Show:
      type: object
      properties:
        show: {type: string}
        live: {type: boolean, description: Whether a publisher is connected.}
        origin: {type: string}
        origin_region: {type: string}
        viewer_count: {type: integer}
        feed_count: {type: integer}
        bitrate: {type: integer, description: Bits per second over all tracks.}
        parent: {type: string, description: "Set for a guest, which no list has as a show."}
        guests: {$ref: "#/components/schemas/Guests"}
    ShowDetail:
      allOf:
        - $ref: "#/components/schemas/Show"
        - type: object
          properties:
            feeds: {type: array, items: {$ref: "#/components/schemas/Feed"}}
            unreachable: {$ref: "#/components/schemas/Unreachable"}
    FeedList:
      type: object
      properties:
        feeds: {type: array, items: {$ref: "#/components/schemas/Feed"}}
    Feed:
      description: One relay's copy of a show.
      type: object
      properties:
        node: {type: string}
        show: {type: string}
        live: {type: boolean}
        generation: {type: integer, format: int64, description: Increases when a publisher connects.}
        origin: {type: string}
        origin_region: {type: string}
        is_origin: {type: boolean}
        has_standby: {type: boolean}
        is_transit: {type: boolean, description: A copy for a region that cannot reach the origin.}
        is_cut_off: {type: boolean, description: The show is live but no parent delivers it.}
        is_suspended: {type: boolean, description: A congested link above the relay carries only the audio of the show.}
        parent: {type: string}
        parent_region: {type: string}
        viewer_count: {type: integer}
        child_count: {type: integer}
        bitrate: {type: integer}
    SessionList:
      type: object
      properties:
        sessions: {type: array, items: {$ref: "#/components/schemas/Session"}}
        total_count: {type: integer, description: The number of matches before the limit.}
        unreachable: {$ref: "#/components/schemas/Unreachable"}
    Session:
      type: object
      properties:
        id: {type: string}
        epoch: {type: integer}
        node: {type: string}
        kind: {type: string, enum: [sdk, whep, whip, relay]}
        show: {type: string}
        subject_hash: {type: string, description: The first 32 hex digits of the SHA-256 of the sub claim. Empty without one.}
        token_id_hash: {type: string}
        address: {type: string}
        tcp: {type: boolean}
        start_time: {type: string, format: date-time}
        is_silent: {type: boolean, description: The client has stopped answering and receives no media.}
        end_time: {type: string, format: date-time, description: Absent while the session is open.}
        end_reason:
          type: string
          description: >-
            left, moved, timeout, no_capacity, relay_stopped, transport_error, show_ended, revoked, session_limit or
            session_expired.
        first_frame_ms: {type: integer, description: Reported time from tap to first frame. 0 if it came elsewhere.}
        watch_ms: {type: integer, description: Reported watch time. 0 until the viewer reports.}
        stall_count: {type: integer, description: Reported times that the picture stood for over 200 ms.}
        stall_ms: {type: integer, description: Reported duration of the stalls.}
        delay_ms: {type: integer, description: "The latest reported time from capture to the screen, or 0."}
        sent_packet_count: {type: integer}
        lost_packet_count: {type: integer, description: Loss before repair.}
        rtt_ms: {type: integer}
        link_kbps: {type: integer, description: The latest estimate of the link's capacity.}
        renditions:
          type: array
          description: The renditions that were sent.
          items: {type: object, properties: {kbps: {type: integer}, seconds: {type: integer}}}
        rendition_switch_count: {type: integer}
        restart_count: {type: integer, description: Changes of the client's address.}
        move_reason: {type: string, description: Why the relay last asked the viewer to use another relay.}
    Revocation:
      description: Exactly one of token, token_id and subject is required.
      type: object
      additionalProperties: false
      properties:
        token: {type: string, description: 'The JWT, a stream key, or its token. Without ttl_seconds, the revocation lasts at least until it expires.'}
        token_id: {type: string, description: The jti claim.}
        subject: {type: string, description: The sub claim. Covers tokens issued up to the current second or without iat.}
        ttl_seconds:
          type: integer
          minimum: 1
          maximum: 315360000
          default: 2592000
          description: >-
            Must exceed both the remaining lifetime of the tokens and relay.ticket_lifetime.
            The revocation is enforced for a further day, to allow for wrong clocks.
