//! The limits on memory hold for every method that the descriptors name, so a new one is tested unasked.

use std::convert::Infallible;
use std::future::poll_fn;

use bytes::Bytes;
use flotilla_proto::{DESCRIPTOR_SET, error_from_status};
use flotilla_types::{Error, Limit};
use futures::future::select_all;
use futures::{StreamExt, stream};
use http_body_util::BodyExt;
use prost::Message;
use prost_types::field_descriptor_proto::{Label, Type};
use prost_types::{DescriptorProto, FileDescriptorProto, FileDescriptorSet};
use tokio::time::timeout;
use tonic::Status;
use tonic::body::Body;
use tonic::codegen::{Service, http};
use tonic::transport::Channel;

use crate::greedy::endpoint;
use crate::harness::PATIENCE;
use crate::subscribe::one_node;

fn files() -> Vec<FileDescriptorProto> {
    FileDescriptorSet::decode(DESCRIPTOR_SET).unwrap().file
}

/// Each one's path, and the type of its request.
pub fn methods() -> Vec<(String, String)> {
    let mut methods = Vec::new();
    for file in files() {
        for service in &file.service {
            let path = |name| format!("/{}.{}/{name}", file.package(), service.name());
            methods
                .extend(service.method.iter().map(|it| (path(it.name()), it.input_type().into())));
        }
    }
    methods
}

/// Sends a message of `length` bytes, or with none of them only its prefix. Returns how the node ends the call.
async fn send(mut channel: Channel, path: &str, length: usize, message: &[u8]) -> Status {
    let bytes = Bytes::from([&[0][..], &(length as u32).to_be_bytes(), message].concat());
    let body = stream::iter([Ok::<_, Infallible>(bytes)]).chain(stream::pending());
    let body =
        Body::new(axum::body::Body::from_stream(body.take(if message.is_empty() { 2 } else { 1 })));
    let request = http::Request::post(path).header("content-type", "application/grpc");
    poll_fn(|context| channel.poll_ready(context)).await.unwrap();
    let (head, body) = channel.call(request.body(body).unwrap()).await.unwrap().into_parts();
    match Status::from_header_map(&head.headers) {
        Some(status) => status,
        None => Status::from_header_map(body.collect().await.unwrap().trailers().unwrap()).unwrap(),
    }
}

#[tokio::test]
async fn every_method_charges_for_a_request_before_it_has_arrived() {
    let (cluster, _) = one_node("memory = '128 MiB'").await;
    for (path, _) in methods() {
        let channel = endpoint(&cluster, 0).connect().await.unwrap();
        let begin = |_| Box::pin(send(channel.clone(), &path, 3 << 20, &[]));
        let first = timeout(PATIENCE, select_all((0..12).map(begin))).await.expect(&path).0;
        assert_eq!(
            error_from_status(&first),
            Some(Error::Overloaded(Limit::Buffers)),
            "{path}: {first}"
        );
    }
}

/// For each list that the type has, at any depth, a message in which that has `count` empty members.
fn with_long_lists(files: &[FileDescriptorProto], name: &str, count: usize) -> Vec<Vec<u8>> {
    fn find<'a>(types: &'a [DescriptorProto], name: &str) -> Option<&'a DescriptorProto> {
        let (outer, inner) = name.split_once('.').map_or((name, None), |it| (it.0, Some(it.1)));
        let outer = types.iter().find(|it| it.name() == outer)?;
        inner.map_or(Some(outer), |inner| find(&outer.nested_type, inner))
    }
    let in_file = |file| {
        let file: &FileDescriptorProto = file;
        find(&file.message_type, name.strip_prefix(&format!(".{}.", file.package()))?)
    };
    let mut messages = Vec::new();
    for field in &files.iter().find_map(in_file).expect(name).field {
        let holding = |value: Vec<u8>| {
            let mut bytes = Vec::new();
            prost::encoding::bytes::encode(field.number() as u32, &value, &mut bytes);
            bytes
        };
        match (field.label(), field.r#type()) {
            (Label::Repeated, Type::Message | Type::Bytes | Type::String) => {
                messages.push(holding(Vec::new()).repeat(count))
            }
            (Label::Repeated, _) => messages.push(holding(vec![0; count])),
            _ => {}
        }
        if field.r#type() == Type::Message {
            messages
                .extend(with_long_lists(files, field.type_name(), count).into_iter().map(holding));
        }
    }
    messages
}

/// The internal methods are only for nodes and admins.
#[tokio::test]
async fn every_public_method_refuses_a_list_that_would_take_far_more_memory_once_decoded() {
    let (cluster, _) = one_node("").await;
    let (files, channel, mut lists) = (files(), endpoint(&cluster, 0).connect().await.unwrap(), 0);
    for (path, request) in methods().iter().filter(|it| it.0.starts_with("/flotilla.v1.")) {
        for message in with_long_lists(&files, request, 300_000) {
            let status =
                timeout(PATIENCE, send(channel.clone(), path, message.len(), &message)).await;
            let status = status.expect(path);
            assert!(status.message().contains("other parts: the limit is"), "{path}: {status}");
            lists += 1;
        }
    }
    assert!(lists > 20, "only {lists} lists were found");
}
