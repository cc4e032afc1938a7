package android.content;

// The generated bindings name this class, and call none of its methods.
public class Context {}
